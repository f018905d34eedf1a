# Runs shell functions as named, timed steps. Sourced from the root of the repository.

log_directory=$PWD/target/ci-logs

# Usage: run_step FUNCTION
run_step() {
    local start_seconds=$SECONDS
    echo "== $1"
    "$1"
    echo "== $1 passed in $((SECONDS - start_seconds)) s"
}

# Usage: run_in_parallel FUNCTION...
# Prints each step's output, that of the failed steps last.
run_in_parallel() {
    local step failed_steps=()
    local -A process_ids
    mkdir -p "$log_directory"
    for step in "$@"; do
        run_step "$step" >"$log_directory/$step.log" 2>&1 &
        process_ids[$step]=$!
    done
    for step in "$@"; do
        if wait "${process_ids[$step]}"; then
            cat "$log_directory/$step.log"
        else
            failed_steps+=("$step")
        fi
    done
    for step in "${failed_steps[@]}"; do
        cat "$log_directory/$step.log"
    done
    if ((${#failed_steps[@]} > 0)); then
        echo "== FAILED: ${failed_steps[*]}" >&2
        return 1
    fi
}
