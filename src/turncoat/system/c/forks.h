/* The forks of a plug-in's process share its copy, but each reads back what it has itself written there.
 *
 * A file that a fork writes from its start lies in a folder of that fork's own. The copy has a hard link to the
 * latest, so listings, programs and forks that have not written it find it too. So an ended fork's folder can go,
 * and does when the next is made. */

/* Where the fork keeps its own file for that path, if it lies in the copy. */
static bool place_in_fork(const char *path, const char *root, const char *folder, Path mine) {
    if (!is_within(path, root)) return false;
    const char *place = landing(path);
    return is_within(place, root) && !is_within(place, folder) && join(mine, folder, place + strlen(root), "");
}

static bool publish(const char *mine, const char *path, const char *folder) {
    Path draft;
    bool is_done = join(draft, folder, ".new", "") && !link(mine, draft) && !rename(draft, path);
    unlink(draft);
    return is_done;
}

static int remove_walked(const char *path, const struct stat *found, int kind, struct FTW *place) {
    return remove(path), 0;
}

/* Of the folders beside that one, whose names begin with their forks' process ids. */
static void remove_ended(const char *folder) {
    Path forks, other;
    snprintf(forks, sizeof forks, "%.*s", (int)(strrchr(folder, '/') - folder), folder);
    DIR *listing = fdopendir(open(forks, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    for (struct dirent *entry; listing && (entry = readdir(listing));) {
        int pid = atoi(entry->d_name);
        if (pid > 0 && kill(pid, 0) && errno == ESRCH && join(other, forks, "/", entry->d_name))
            nftw(other, remove_walked, 8, FTW_DEPTH | FTW_PHYS);
    }
    if (listing) closedir(listing);
}

static int move_in_fork(const Call *call, const char *path, const char *root, const char *folder) {
    Path old, my_old, mine;
    struct stat found;
    bool stays = place_in_fork(path, root, folder, mine);
    if (!get_path(call, call->old, old) || !place_in_fork(old, root, folder, my_old) || lstat(my_old, &found)) {
        if (stays && !access(old, F_OK)) unlink(mine);
        return GO_ON;
    }
    bool is_plain = call->number != SYS_renameat2 || !asked.data.args[4];
    if (stays) make_folders(mine, root);
    if (stays && !rename(my_old, mine) && S_ISREG(found.st_mode) && is_plain && publish(mine, path, folder))
        return strcmp(mine, my_old) ? unlink(old), 0 : 0;
    if (!stays && publish(my_old, old, folder)) unlink(my_old);
    return GO_ON;
}

/* Returns GO_ON if the fork has no file of its own there, and is not to get one. */
static int answer_fork(const Call *call, const char *path, int flags, const char *root, const char *folder) {
    Path mine;
    struct stat found;
    int kind = call->kind;
    if (kind == MOVE) return move_in_fork(call, path, root, folder);
    if (!place_in_fork(path, root, folder, mine)) return GO_ON;
    bool begins = kind == OPEN && (flags & (O_CREAT | O_TRUNC | O_EXCL)) == (O_CREAT | O_TRUNC);
    if (begins && (lstat(path, &found) || S_ISREG(found.st_mode))) {
        if (access(folder, F_OK)) remove_ended(folder);
        make_folders(mine, root);
        close(open(mine, O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, (mode_t)asked.data.args[call->name.path + 2]));
        if (!publish(mine, path, folder)) unlink(mine);
    }
    if (kind == REMOVE) rmdir(mine);
    if (lstat(mine, &found) || !S_ISREG(found.st_mode)) return GO_ON;
    if (kind == REMOVE) return unlink(path), unlink(mine) ? -errno : 0;
    if (kind == CUT) return truncate(mine, asked.data.args[1]) ? -errno : 0;
    return serve(call, mine, flags, &found);
}

/* The beginning of one of a thread's files in /proc. */
static bool read_of_thread(unsigned thread, const char *name, char text[64]) {
    snprintf(text, 64, "/proc/%u/%s", thread, name);
    int file = open(text, O_RDONLY | O_CLOEXEC);
    ssize_t length = read(file, text, 63);
    close(file);
    text[length < 0 ? 0 : length] = 0;
    return length > 0;
}

/* Forks share their position in what may be a log, which plugin_process.py marks. One that goes back gets its own. */
static int answer_seek(const char *link) {
    char name[32], text[64];
    long long position, offset = asked.data.args[1];
    int flags, whence = asked.data.args[2];
    struct stat found;
    snprintf(name, sizeof name, "fdinfo/%d", (int)asked.data.args[0]);
    if (!read_of_thread(asked.pid, name, text) || sscanf(text, "pos: %lld flags: %o", &position, &flags) != 2) return GO_ON;
    if ((flags & (O_ACCMODE | O_NONBLOCK)) != (O_RDWR | O_NONBLOCK) || stat(link, &found) || !S_ISREG(found.st_mode))
        return GO_ON;
    if (offset >= (whence == SEEK_SET ? position : 0)) return GO_ON;
    int file = open(link, O_RDWR | O_CLOEXEC);
    struct seccomp_notif_addfd given = {asked.id, SECCOMP_ADDFD_FLAG_SETFD, file, asked.data.args[0], flags & O_CLOEXEC};
    bool fails = file < 0 || lseek(file, position, SEEK_SET) < 0 || ioctl(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &given) < 0;
    int answer = fails ? -errno : GO_ON;
    close(file);
    return answer;
}
