/* The forks of a plug-in's process share its copy, but each reads back what it has itself written there.
 *
 * A file that a fork writes from its start lies in a folder of that fork's own. The copy has a hard link to the
 * latest, so listings, programs and forks that have not written it find it too. */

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
        make_folders(mine, root);
        close(open(mine, O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, (mode_t)asked.data.args[call->name.path + 2]));
        if (!publish(mine, path, folder)) unlink(mine);
    }
    if (lstat(mine, &found) || !S_ISREG(found.st_mode)) return GO_ON;
    if (kind == REMOVE) return unlink(path), unlink(mine) ? -errno : 0;
    if (kind == CUT) return truncate(mine, asked.data.args[1]) ? -errno : 0;
    return serve(call, mine, flags, &found);
}
