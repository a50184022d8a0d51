/* The filter lets a job set no limit by pid. labels.py sets it if that process is the job's. */

int prlimit64(pid_t pid, __rlimit_resource_t resource, const struct rlimit64 *wanted, struct rlimit64 *old) {
    long result = syscall(SYS_prlimit64, pid, resource, wanted, old);
    const char *address = wanted ? whom_to_ask(result) : NULL;
    if (!address) return result;
    Change change = {LIMIT, {pid, resource, wanted->rlim_cur, wanted->rlim_max}};
    if (syscall(SYS_prlimit64, pid, resource, NULL, old)) return -1;
    int error = ask(address, NO_FILE, change);
    return error ? errno = error, -1 : 0;
}

int prlimit(pid_t pid, __rlimit_resource_t resource, const struct rlimit *wanted, struct rlimit *old) {
    return prlimit64(pid, resource, (const struct rlimit64 *)wanted, (struct rlimit64 *)old);
}
