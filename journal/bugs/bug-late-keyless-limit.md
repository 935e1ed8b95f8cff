# A limit without a key is added after its repeat was removed

- **Found by** a review of the project's own records. **It is open.**
- **Shows:** a request without `Idempotency-Key` or `If-Match` stalls before it reaches a node. The operator repeats it, and later removes the limit. The first request then arrives, and adds the limit again.
- **No fix exists while a request without a key is accepted.** Compare an operator who adds a limit, removes it, and adds the same one again. The node receives the same three requests, byte for byte, in the same order and at the same times.
  The first case must refuse the third request, and the second must accept it. Requiring a key or `If-Match` would fix it, but would refuse the deratings of every existing client that sends neither.
- **Chosen:** accept it. It restricts and is listed, whereas a refused derating can overload a line. The command line and the Java client always send a key, and are not affected.
- **Test:** `HttpApiTest.limitWithoutAKeyIsNotAddedAfterItsRepeatWasRemoved` is an expected failure.
