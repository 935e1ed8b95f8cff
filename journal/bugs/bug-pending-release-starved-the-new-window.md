# A pending release starved an amended order

**Found by** an independent test of the recorded history. A vehicle moved its window away from a fill on which a sale relied. The order stayed `filled`, and got nothing in its new window.

**Cause.** The pending release counted as filled energy.

**Fix.** The order row holds the energy outside the window in a column of its own, which does not count towards the order's energy. It stays there once it is delivered: counting it then would release
the fills of the new window. A pending release inside the window still counts, because the device gets that energy in time.

**Test.** `AmendmentReleaseTest`, the three tests of a pending release.

**Cost.** Four bytes an order. An event's filled energy can exceed the order's by the pending release, and three checkers allow for that. An order stored by an earlier release is corrected at its next amendment.
