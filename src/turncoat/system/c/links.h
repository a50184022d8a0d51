/* A copy has files and folders where the researcher has links. Their texts lie in a tree of their own. */

static int answer_link(const Call *call, const char *path, const char *root) {
    Path copy, text;
    struct stat found;
    bool is_copy = is_within(path, root);
    if (!join(copy, is_copy ? "" : root, path, "") || lstat(copy, &found)) return GO_ON;
    const char *place = landing(copy);
    if (!is_within(place, root) || !join(text, root, "/.turncoat-links", place + strlen(root))) return GO_ON;
    int mark = join(text, text, "/.target", "") ? open(text, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC) : -1;
    if (mark < 0) {
        bool is_plain = S_ISLNK(found.st_mode) ? is_checks_link(place, text) : S_ISREG(found.st_mode);
        is_plain |= S_ISDIR(found.st_mode) && (found.st_mode & S_ISVTX || access(path, F_OK));
        return is_plain && (is_copy || !is_among(path, unwatched) || access(path, F_OK)) ? -EINVAL : GO_ON;
    }
    size_t room = (unsigned)asked.data.args[call->name.path + 2];
    ssize_t length = read(mark, text, sizeof text - 1);
    close(mark);
    text[length < 0 ? 0 : length] = 0;
    if (is_copy && *text == '/' && !join(text, root, text, "")) return -ENAMETOOLONG; /* it stays in the copy */
    length = strnlen(text, room);
    int answer = length > 0 ? put_result(call->name.path + 1, text, length) : -EINVAL;
    return answer ?: (give_count(length), ANSWERED);
}
