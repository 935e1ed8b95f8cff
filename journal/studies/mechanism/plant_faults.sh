#!/bin/bash
# Removes one rule at a time from a copy of the sources, and prints which promises then fail.
# Arguments: the seed count, 2,000 by default, and a part of a fault's name.
cd "$(dirname "$0")" || exit
seed_count=${1:-2000}
name_filter=$2
plant_fault() {
    [[ $1 == *"$name_filter"* ]] || return 0
    local directory
    directory=$(mktemp -d -p .)
    cp src/*.java "$directory"
    sed -i "$3" "$directory/$2"
    cmp -s "src/$2" "$directory/$2" && echo "pattern of '$1' did not match"
    javac -d "$directory" "$directory"/*.java
    echo "$1: $(java -DidleTimeoutMillis=120000 -cp "$directory" Fuzz 1 "$seed_count" | grep -o 'failures {.*}')"
    rm -r "$directory"
}
plant_fault "net on both sides" Clearing.java 's/ && nettingSides\[row >> 1\] == (row & 1);/;/; s/if (isNetting(row) && hasDemand\[row ^ 1\])/if (false)/'
plant_fault "decide without waiting for answers" Clearing.java 's/isSettled &= !child.isReachable;/isSettled \&= true;/; s/isRoundOpen\[row \* children.length + index\] = true;/openRoundCounts[index] -= isRoundOpen[row * children.length + index] ? 1 : 0; &/'
plant_fault "no earmarks" Market.java 's/(isIsolated() ? 0 : getSignal(row, Cells.CLOSED_COUNT))/0/'
plant_fault "pass an unmet request beside a grant" Clearing.java 's/isDeferring |= hasUnmetDemand && hasAllotment;//'
plant_fault "a timeout frees headroom" Clearing.java 's/allowances\[resource\] += getChildAllowance(child, row, resource);/allowances[resource] += child.isReachable ? getChildAllowance(child, row, resource) : 0;/'
plant_fault "a cancel frees the cheapest lot" Feeder.java 's/for (int tranche = HEADROOM, remaining = power; remaining > 0; tranche--)/for (int tranche = 0, remaining = power; remaining > 0; tranche++)/'
plant_fault "a cancelled bid pays nothing" Feeder.java 's/environment.recordForfeit(.*;//'
plant_fault "gold is curtailed first" Feeder.java 's/getField(order, LEVEL) == level) \&\& power/getField(order, LEVEL) == 2 - level) \&\& power/'
plant_fault "sells get the net marginal price" Settlement.java 's/= supply.getMarginalCost(1, -netImport);/= netImport > 0 ? -period.getValue()[0] : supply.getMarginalCost(1, -netImport);/'
