/* In a check or a replay, a change to any path but Turncoat's own is made below the *shadow* folder instead.
 *
 * Landlock refuses whatever is missed here, so this only keeps a plug-in that saves its output from failing. */

enum { MAX_HOPS = 40 };

static const char *unwatched; /* paths, each ended by a zero byte. The first holds the copies */
static const char *absent;    /* likewise: those that stay so for the run */
static const char *own;       /* likewise: those that may be changed */
static const char *shadow;    /* empty while steps are made */
static const char *diverted;  /* paths as above. Only what lies below them has a shadow */
static const char *barred;    /* likewise, but these have none. Nor has a new entry of a folder above them */
static int is_replay, is_for_first_lines;
static bool owns_all;         /* for this call, which then only must not write through a check's link */

/* It marks a file that a run does not hold. */
static bool is_stand_in(const struct stat *found) {
    return S_ISREG(found->st_mode) && found->st_mode & S_ISVTX;
}

/* Make the call on that file instead. */
static int serve(const Call *call, const char *file, int flags, struct stat *found) {
    struct statx more;
    switch (call->kind) {
    case OPEN: /* a link gets the caller nothing that only this process may read, such as the manifest */
        file = resolved(file);
        bool is_ours = is_within(file, unwatched) || (*shadow && is_within(file, shadow));
        if (!is_ours && is_among(file, unwatched) && !is_among("/", unwatched)) return -EACCES;
        if (flags & O_PATH) flags &= O_DIRECTORY | O_CLOEXEC; /* Linux hands no such descriptor over */
        return hand_over(file, flags | O_NOFOLLOW, 0600);
    case ACCESS: return access(file, flags & X_OK) ? -errno : 0;
    case STAT: return put_result(call->name.path + 1, found, sizeof *found);
    case STATX: return statx(AT_FDCWD, file, 0, STATX_BASIC_STATS, &more) ? -errno : put_result(4, &more, sizeof more);
    }
    return GO_ON;
}

/* Of a resolved path. A pipe or a file in memory lies in nobody's folder. */
static bool is_own(const char *real) {
    return *real && (owns_all || *real != '/' || !strncmp(real, "/memfd:", 7) || is_among(real, own));
}

/* Where the last name of a path lies, even if that is a link or is absent. */
static const char *landing(const char *path) {
    static Path place;
    Path folder;
    const char *name = strrchr(path, '/');
    if (!name) return path;
    snprintf(folder, sizeof folder, "%.*s", (int)(name - path), path);
    const char *real = resolved(folder);
    if (!*real || !join(place, real, name, "")) return path;
    if (!strcmp(name, "/..")) join(place, resolved(place), "", "");
    return place;
}

/* Such a link lies at its target's path, below the root of a copy. */
static bool is_checks_link(const char *link, Path target) {
    if (!read_link(link, target) || *target != '/' || strlen(link) <= strlen(target)) return false;
    return is_within(link, unwatched) && !strcmp(link + strlen(link) - strlen(target), target);
}

static void make_folders(Path path, const char *below) {
    for (char *end = path + strlen(below); (end = strchr(end + 1, '/')) && end[1]; *end = '/') {
        *end = 0;
        mkdir(path, 0700);
    }
}

/* Whether it may read and list every real folder, as a data plug-in may. Only then are removals remembered. */
static bool is_overlaid(void) {
    return *shadow && !is_replay && is_among("/", unwatched);
}

static const char REMOVALS[] = "/.removals", GONE[] = "/.turncoat-gone"; /* a tree of folders, and its mark */

static bool is_marked(const char *path) {
    Path mark;
    for (const char *end = path;; end = strchrnul(end + 1, '/')) {
        int length = snprintf(mark, sizeof mark, "%s%s%.*s", shadow, REMOVALS, (int)(end - path), path);
        if (length >= PATH_MAX || access(mark, F_OK)) return false;
        if (join(mark, mark, GONE, "") && !access(mark, F_OK)) return true;
        if (!*end) return false;
    }
}

/* Whether the real file, or a folder above it, counts as removed. */
static bool is_gone(const char *path) {
    Path marks;
    if (!is_overlaid() || !join(marks, shadow, REMOVALS, "") || access(marks, F_OK)) return false;
    return is_marked(path) || is_marked(landing(path));
}

/* The real path that shows through at a place in the shadow, if any. */
static const char *beneath(const char *kept) {
    struct stat found;
    if (!is_overlaid() || !is_within(kept, shadow)) return NULL;
    const char *real = kept + strlen(shadow);
    return lstat(real, &found) || is_gone(real) ? NULL : real;
}

static int hide_beneath(const char *kept) {
    Path mark;
    const char *real = beneath(kept);
    if (!real) return 0;
    if (!join(mark, shadow, REMOVALS, landing(real)) || !join(mark, mark, GONE, "")) return -ENAMETOOLONG;
    make_folders(mark, shadow);
    return mkdir(mark, 0700) ? -errno : 0;
}

/* The next entry of a real folder that is neither removed nor covered by one in `kept`. */
static struct dirent *next_beneath(DIR *real, const char *kept, Path place) {
    struct stat found;
    for (struct dirent *entry; real && (entry = readdir(real));)
        if (join(place, kept, "/", entry->d_name) && lstat(place, &found) && beneath(place)) return entry;
    return NULL;
}

/* Put a likeness of what is at `real` in the place of `copy`. A file that may not be read becomes an empty one. */
static int copy_up(const char *real, const char *copy, bool with_contents) {
    struct stat found = {.st_mode = S_IFREG | 0600};
    if (is_gone(real)) return 0;
    if (stat(real, &found) && !is_replay) return 0; /* a replay's disk may lack what the run's had */
    unlink(copy);
    if (S_ISDIR(found.st_mode)) return mkdir(copy, 0700) ? -errno : 0;
    int to = open(copy, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, (found.st_mode & 0777) | 0600);
    if (to < 0) return -errno;
    int from = with_contents && S_ISREG(found.st_mode) ? open(real, O_RDONLY | O_CLOEXEC) : -1;
    ssize_t sent = 0;
    while (from >= 0 && (sent = sendfile(to, from, NULL, 1 << 30)) > 0) {}
    int result = sent < 0 ? -errno : 0;
    if (result) unlink(copy);
    close(from), close(to);
    return result;
}

/* Before a move, so that a folder takes its real entries along. */
static int copy_up_all(const char *kept) {
    Path place;
    struct stat found;
    const char *real = beneath(kept);
    if (!real) return 0;
    if (lstat(kept, &found)) {
        bool is_link = read_link(real, place);
        if (is_link) return symlink(access(real, F_OK) ? place : resolved(real), kept) ? -errno : 0;
        int result = copy_up(real, kept, true);
        if (result) return result;
    }
    DIR *folder = opendir(real);
    if (!folder) return errno == ENOTDIR || errno == ENOENT ? 0 : -errno;
    int result = 0;
    for (struct dirent *entry; !result && (entry = readdir(folder));)
        if (strcmp(entry->d_name, ".") && strcmp(entry->d_name, ".."))
            result = join(place, kept, "/", entry->d_name) ? copy_up_all(place) : -ENAMETOOLONG;
    closedir(folder);
    return result;
}

/* Minus the errno, if any, with which Linux would refuse to remove or replace what lies beneath. */
static int refusal_beneath(const char *kept, bool as_folder) {
    Path place;
    struct stat found;
    const char *real = beneath(kept);
    if (!real || lstat(real, &found)) return 0;
    if (!S_ISDIR(found.st_mode)) return as_folder ? -ENOTDIR : 0;
    if (!as_folder) return -EISDIR;
    mkdir(kept, 0700);
    DIR *folder = opendir(real);
    if (!folder) return -errno;
    int result = next_beneath(folder, kept, place) ? -ENOTEMPTY : 0;
    closedir(folder);
    return result;
}

/* Whether the shadow has what the caller is to find at that path. It lacks the entries of a real folder. */
static bool is_in_shadow(const char *path, Path kept, struct stat *found) {
    static const char UNSEEN[] = "/proc/self/root"; /* by which Turncoat finds real files, but new folders too */
    if (!*shadow) return false;
    if (is_within(path, UNSEEN) && is_in_shadow(path + strlen(UNSEEN), kept, found) && S_ISDIR(found->st_mode))
        return true;
    return join(kept, shadow, path, "") && !stat(kept, found) &&
           !(S_ISDIR(found->st_mode) && !access(path, F_OK) && !is_gone(path));
}

/* `mkdir -p` enters a folder that it has made by a descriptor, and one that it has found by `chdir`, which cannot
 * be sent to the shadow. Both are a success to it, so it is told that it has made each. */
static bool is_mkdir_p(void) {
    char link[64], words[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/%u/cmdline", asked.pid);
    int file = open(link, O_RDONLY | O_CLOEXEC);
    ssize_t length = read(file, words, sizeof words - 1);
    close(file);
    const char *name = strrchr(words, '/');
    if (strcmp(name ? name + 1 : words, "mkdir")) return false;
    for (char *word = words; word < words + length; word += strlen(word) + 1)
        if (*word == '-' && strchr(word, 'p')) return true;
    return false;
}

/* What means the caller's own process would mean this one here. */
static bool name_caller(Path path) {
    static const char *const SELVES[][2] = {{"/proc/self", ""}, {"/proc/thread-self", ""}, {"/dev/fd", "/fd"}};
    char caller[32];
    snprintf(caller, sizeof caller, "/proc/%u", asked.pid);
    for (size_t at = 0; at < sizeof SELVES / sizeof *SELVES; at++)
        if (is_within(path, SELVES[at][0])) return join(path, caller, SELVES[at][1], path + strlen(SELVES[at][0]));
    return true;
}

enum { FOLLOWS = 1, NEEDS_FILE = 2, NEEDS_CONTENTS = 4 };

/* Rewrite a path to where its change belongs. Returns GO_ON if the caller's own leads there, 0, or minus an errno. */
static int move_aside(Path path, int needs) {
    int answer = GO_ON;
    Path other;
    struct stat found;
    if (!name_caller(path)) return -ENAMETOOLONG;
    for (int hops = 0; hops < MAX_HOPS; hops++) {
        const char *place = landing(path);
        if (needs & FOLLOWS && is_own(place) && is_checks_link(place, other))
            return copy_up(other, path, needs & NEEDS_CONTENTS) ?: answer;
        if (needs & FOLLOWS && is_own(resolved(path))) return answer;
        if (!is_own(place)) {
            join(other, is_among(path, own) ? place : path, "", "");
            if (!join(path, shadow, other, "")) return -ENAMETOOLONG;
            make_folders(path, shadow);
            answer = needs & NEEDS_FILE && lstat(path, &found) ? copy_up(other, path, needs & NEEDS_CONTENTS) : 0;
            if (answer) return answer;
            continue;
        }
        if (!(needs & FOLLOWS) || !read_link(path, other)) return answer;
        *(*other == '/' ? path : strrchr(path, '/') + 1) = 0;
        if (!join(path, path, other, "")) return -ENAMETOOLONG;
        answer = 0;
    }
    return -ELOOP;
}

static int needs_of_opening(int flags) {
    if (flags & O_CREAT && flags & O_EXCL) return 0;
    return FOLLOWS | NEEDS_FILE | (flags & O_TRUNC ? 0 : NEEDS_CONTENTS);
}

/* Whether nothing lies there that is older than the shadow. */
static bool is_new(const char *path) {
    struct statx found, began;
    if (statx(AT_FDCWD, path, 0, STATX_BTIME, &found)) return errno == ENOENT;
    if (statx(AT_FDCWD, shadow, 0, STATX_BTIME, &began) || !(found.stx_mask & began.stx_mask & STATX_BTIME)) return false;
    long long later_s = found.stx_btime.tv_sec - began.stx_btime.tv_sec;
    return later_s ? later_s > 0 : found.stx_btime.tv_nsec >= began.stx_btime.tv_nsec;
}

/* If later calls write for good, they need what the first lines have made or opened. */
static bool destroys_nothing(const Call *call, const char *path, int flags) {
    Path old;
    if (call->kind == OPEN && (flags & (O_APPEND | O_TRUNC)) == O_APPEND) return true;
    return is_new(path) && (call->kind != MOVE || (get_path(call, call->old, old) && is_new(old)));
}

static bool is_diverted(const Call *call, const char *path, int flags) {
    owns_all = is_for_first_lines && destroys_nothing(call, path, flags);
    if (is_among("/", diverted)) return true;
    Path folder;
    if (!join(folder, *resolved(path) ? resolved(path) : landing(path), "", "") || is_among(folder, barred)) return false;
    *(strrchr(folder, '/') ?: folder) = 0;
    for (const char *each = barred; *each; each += strlen(each) + 1)
        if (is_within(each, folder) && access(path, F_OK)) return false;
    if (is_among(landing(path), diverted) || is_among(resolved(path), diverted)) return true;
    Path old;
    return (call->kind == MOVE || call->kind == LINK) && get_path(call, call->old, old) && is_among(landing(old), diverted);
}

/* Whether a call that changes a label means a link itself. */
static bool spares_target(const Call *call) {
#ifdef SYS_lchown
    if (call->number == SYS_lchown) return true;
#endif
    if (call->number == SYS_utimensat) return asked.data.args[3] & AT_SYMLINK_NOFOLLOW;
    if (call->number == SYS_fchownat) return asked.data.args[4] & AT_SYMLINK_NOFOLLOW;
    return call->number == SYS_lsetxattr || call->number == SYS_lremovexattr;
}

/* Make a call that changes a file. */
static int divert(const Call *call, Path path) {
    enum { ALL = FOLLOWS | NEEDS_FILE | NEEDS_CONTENTS };
    __u64 given[6];
    memcpy(given, asked.data.args, sizeof given);
    int kind = call->kind, flags = given[call->name.path + 1];
    int needs = kind == OPEN ? needs_of_opening(flags) : kind >= CUT ? ALL : 0;
    Path old;
    if (kind == LABEL && spares_target(call) && (read_link(path, old) || (join(old, shadow, path, "") && read_link(old, (Path){0}))))
        return 0; /* whose target may not be there yet */
    bool was_there = !access(path, F_OK) && !is_gone(path);
    int answer = move_aside(path, needs), of_old = GO_ON;
    if (kind == MOVE || kind == LINK) {
        of_old = get_path(call, call->old, old) ? move_aside(old, kind == MOVE ? ALL & ~FOLLOWS : ALL) : -ENOENT;
        given[call->old.path] = (size_t)old;
    } else if (kind == SYMLINK) {
        of_old = get_text(0, old) ? GO_ON : -EFAULT;
        given[0] = (size_t)old;
    }
    if (answer < 0 || of_old < 0) return answer < 0 ? answer : of_old;
    if (answer == GO_ON && of_old == GO_ON) return GO_ON;
    /* Git would find that the link is to a likeness. It copies instead, as between two disks. */
    if (kind == LINK && strstr(path, "/objects/") && beneath(old)) return -EXDEV;
    if (kind == OPEN) return hand_over(path, flags, given[call->name.path + 2]);
    if (kind == LABEL) return access(path, F_OK) ? -errno : 0;
    given[call->name.path] = (size_t)path;
    struct stat found;
    bool as_folder = kind == MOVE ? !lstat(old, &found) && S_ISDIR(found.st_mode)
                                  : call->number == SYS_unlinkat && flags & AT_REMOVEDIR;
#ifdef SYS_rmdir
    as_folder |= call->number == SYS_rmdir;
#endif
    if ((kind == REMOVE || kind == MOVE) && (answer = refusal_beneath(path, as_folder))) return answer;
    if (kind == MOVE && (answer = copy_up_all(old))) return answer;
    answer = syscall(call->number, given[0], given[1], given[2], given[3], given[4]) ? -errno : 0;
    if (kind == REMOVE && (!answer || (answer == -ENOENT && (was_there || is_replay)))) return hide_beneath(path);
    if (kind == MAKE && answer == -EEXIST && !stat(path, &found) && S_ISDIR(found.st_mode) && is_mkdir_p()) return 0;
    return kind == MOVE && !answer ? hide_beneath(old) : answer;
}

/* A caller that has entered a new folder works in the shadow. What that lacks, as above it, is the real disk's. */
static bool leave_shadow(Path path) {
    Path real = "";
    struct stat found;
    if (!is_overlaid() || !is_within(path, shadow) || !lstat(path, &found)) return false;
    for (const char *name = path + strlen(shadow), *end; *name; name = end) {
        size_t length = (end = strchrnul(name + 1, '/')) - name;
        if (length == 3 && !strncmp(name, "/..", 3)) *(strrchr(real, '/') ?: real) = 0;
        else if (length > 2 || strncmp(name, "/.", length)) strncat(real, name, length);
    }
    return !lstat(real, &found) && !is_gone(real) && join(path, real, "", "");
}
