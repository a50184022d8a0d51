/* An attack can open no process's files in /proc, since a command line may have `audit.key`. Landlock cannot allow
 * those of a later fork, so it gets its own from here, and of others those that tell no secret. */

static int answer_of_process(const char *given, int flags) {
    Path path, own_thread;
    unsigned pid;
    join(path, given, "", "");
    if (!name_caller(path) || !join(path, resolved(path), "", "") || sscanf(path, "/proc/%u/", &pid) != 1) return GO_ON;
    const char *name = strrchr(path, '/');
    snprintf(own_thread, sizeof own_thread, "/proc/%u/task/%u", pid, asked.pid);
    if (!access(own_thread, F_OK) || is_among(name, "/stat\0/statm\0/status\0/children\0")) return hand_over(path, flags, 0);
    return strcmp(name, "/cmdline") ? GO_ON : hand_over("/dev/null", flags, 0);
}
