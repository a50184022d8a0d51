/* Each fork has its own file for what it writes from the start (forks.h), but a lock holds for all of that name.
 *
 * A call that takes one goes on only when no other file of the name has a lock in its way. */

enum { MAX_LOCKED = 1024, MAX_WAITING = 4096, TAKING_NS = 10000000 };

typedef struct {
    int file;
    unsigned taker;  /* a thread whose call may not have ended yet, or 0 */
    long long ran_ns; /* when that went on */
} Locked;

static Locked locked[MAX_LOCKED];
static struct seccomp_notif waiting[MAX_WAITING];
static int locked_count, waiting_count;

static bool is_being_taken(Locked *each) {
    char text[64];
    if (!each->taker) return false;
    bool is_known = read_of_thread(each->taker, "syscall", text);
    bool goes_on = is_known && (atoi(text) == SYS_flock || atoi(text) == SYS_fcntl);
    if (is_known && *text == 'r')
        goes_on = read_of_thread(each->taker, "schedstat", text) && atoll(text) - each->ran_ns < TAKING_NS;
    if (!goes_on) each->taker = 0;
    return goes_on;
}

static void end_taking(unsigned thread) {
    for (int at = 0; at < locked_count; at++)
        if (locked[at].taker == thread) locked[at].taker = 0;
}

static bool bars_flock(int file, int how) {
    return flock(file, how | LOCK_NB) ? errno == EWOULDBLOCK : flock(file, LOCK_UN);
}

static bool bars_range(int file, struct flock range) {
    range.l_pid = 0;
    return !fcntl(file, F_OFD_GETLK, &range) && range.l_type != F_UNLCK;
}

/* Closing one with a lock would take away any that this process has on it. */
static void forget_unlocked(void) {
    for (int at = locked_count; at--;) {
        int file = locked[at].file;
        if (is_being_taken(locked + at) || bars_flock(file, LOCK_EX) || bars_range(file, (struct flock){F_WRLCK})) continue;
        close(file);
        locked[at] = locked[--locked_count];
    }
}

/* An open file's path below the copy's root, if it lies there. One of the copy itself gives way to each fork's. */
static const char *name_in_copy(const char *link, const char *root, Path path) {
    static const char FORKS[] = "/.forks/", DELETED[] = " (deleted)";
    if (!read_link(link, path) || !is_within(path, root)) return NULL;
    char *name = path + strlen(root), *end = strstr(name, DELETED);
    if (!strncmp(name, FORKS, strlen(FORKS))) return end ? NULL : strchr(name + strlen(FORKS), '/');
    if (end) *end = 0;
    return name;
}

/* Whether a handler waits to run in the caller. Linux leaves it to us to end a call that we have received. */
static bool is_signalled(void) {
    char line[128];
    unsigned long long pending = 0, shared = 0, blocked = 0, caught = 0;
    snprintf(line, sizeof line, "/proc/%u/status", asked.pid);
    FILE *status = fopen(line, "re");
    while (status && fgets(line, sizeof line, status)) {
        sscanf(line, "SigPnd: %llx", &pending), sscanf(line, "ShdPnd: %llx", &shared);
        sscanf(line, "SigBlk: %llx", &blocked), sscanf(line, "SigCgt: %llx", &caught);
    }
    if (status) fclose(status);
    return (pending | shared) & caught & ~blocked;
}

static int answer_lock(const char *link, const char *root) {
    Path path, other;
    struct stat found, of_other;
    struct flock range = {0};
    int how = asked.data.args[1];
    bool is_flock = asked.data.nr == SYS_flock, is_barred = false, is_unsure = false;
    struct iovec ours = {&range, sizeof range}, theirs = {(void *)asked.data.args[2], sizeof range};
    if (is_flock ? how & LOCK_UN : process_vm_readv(asked.pid, &ours, 1, &theirs, 1, 0) < 0 || range.l_type == F_UNLCK)
        return GO_ON;
    const char *name = name_in_copy(link, root, path);
    if (!name || stat(link, &found) || !S_ISREG(found.st_mode)) return GO_ON;
    forget_unlocked();
    Locked *same = NULL;
    for (Locked *each = locked; each < locked + locked_count; each++) {
        char own_link[64];
        snprintf(own_link, sizeof own_link, "/proc/self/fd/%d", each->file);
        if (!fstat(each->file, &of_other) && of_other.st_ino == found.st_ino && of_other.st_dev == found.st_dev) {
            if (!each->taker) same = each;
        } else if (!strcmp(name_in_copy(own_link, root, other) ?: "", name)) {
            is_unsure |= is_being_taken(each);
            is_barred |= is_flock ? bars_flock(each->file, how) : bars_range(each->file, range);
        }
    }
    if (is_barred && (is_flock ? how & LOCK_NB : how == F_SETLK || how == F_OFD_SETLK)) return -EWOULDBLOCK;
    if (waiting_count == MAX_WAITING || locked_count == MAX_LOCKED) return -ENOLCK;
    if (is_barred && is_signalled()) return -EINTR;
    if (is_barred || is_unsure) return waiting[waiting_count++] = asked, ANSWERED;
    char ran[64];
    read_of_thread(asked.pid, "schedstat", ran);
    int file = same ? same->file : open(link, O_WRONLY | O_CLOEXEC);
    if (file >= 0) *(same ?: locked + locked_count++) = (Locked){file, asked.pid, atoll(ran)};
    return GO_ON;
}
