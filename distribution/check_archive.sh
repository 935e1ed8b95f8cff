#!/usr/bin/env bash
# Clones the last commit and runs its README's commands. Then builds the distribution archive, deletes the clone, and checks
# the archive's links, demo, tutorial and examples.
set -euo pipefail

project_directory=$(git -C "$(dirname "${BASH_SOURCE[0]}")" rev-parse --show-toplevel)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

git clone --quiet "file://$project_directory" source
"$project_directory/distribution/check_manual.py" readme source
(cd source && mvn --batch-mode --quiet -Pdistribution -Dmaven.test.skip=true package)
mkdir "unpacked archive"
tar -x -z -f source/gridmarket-cli/target/gridmarket-*.tar.gz --strip-components 1 -C "unpacked archive"
rm -rf source

(cd "unpacked archive" && ls LICENSE openapi.yaml docs/runbooks/deploy.md systemd/gridmarket.service && grep jraft-core THIRD-PARTY.txt)
(cd "unpacked archive" && lychee --offline --include-fragments --no-progress '**/*.md')
ln -s "unpacked archive/bin/gridmarket" gridmarket
# The version heads the changelog, and no earlier release has it.
version=$(./gridmarket --version | sed 's/^gridmarket //')
[ "$(grep '^## ' "$project_directory/CHANGELOG.md" | grep -nF "## $version")" = "1:## $version" ]
./gridmarket demo --duration-seconds 5
"$project_directory/distribution/check_manual.py" tutorial "unpacked archive"
# All other checks of limits share the audit's code.
"$project_directory/tools/check_run.py" "unpacked archive"/tutorial-data/{study,results}
"$project_directory/distribution/check_grpc_example.sh" ./gridmarket "unpacked archive/examples"
PYTHONPATH="unpacked archive/examples" python3 "$project_directory/distribution/test_charge_fleet.py"
