#include "history/late/late_index.h"

#include "base/check.h"

namespace freezeframe::storage {

FileRef as_beneath_an_index(FileRef file, TimeSpan logged) {
  file.from = logged.greatest + 1ns;
  file.to = logged.least;
  return file;
}

LateRef as_a_root(LateRef child) {
  if (child.is_index()) return child;
  child.file.from = end_of_time;
  child.file.to = beginning_of_time;
  return child;
}

// Its first part lists the children. Its last is as that of a file with entries.
Result<LateRef> write_late_index(Tree& tree, FileCache<LateDetails>& cache,
                                 std::span<const LateRef> children) {
  LateRef ref{.shown = children.front().shown};
  TimeSpan times;
  LateDetails details;
  TreeFileWriter index;
  std::vector<LateRef> listed(children.begin(), children.end());
  for (LateRef& child : listed) {
    CHECK(child.shown == ref.shown && child.file.level == children.front().file.level &&
              child.sieve == 0 && !child.carried,
          "an index of the late log has files of one kind, of which nothing has expired");
    details.outline.cover(TRY(LateFile(tree, child, cache).details())->outline);
    ref.logged.cover(child.logged);
    times.cover(child.times());
    ref.weight += child.weight;
    ref.bytes_beneath += child.file.size + child.bytes_beneath;
    child.file = as_beneath_an_index(child.file, child.logged);
    index.contents.children.push_back(child.file);
  }
  const FileRef upside_down = as_beneath_an_index({}, ref.logged);
  index.contents.version = late_index_version;
  index.contents.from = upside_down.from;
  index.contents.to = upside_down.to;
  index.contents.bands.resize(2);
  codec::Writer(index.bytes()).put(listed);
  index.end_part();
  codec::Writer(index.bytes()).put(details);
  index.end_part();
  ref.file = TRY(index.save(tree.folder(), children.front().file.level + 1, times));
  return ref;
}

Result<std::vector<LateRef>> children_of(Tree& tree, const LateRef& index) {
  std::vector<LateRef> children;
  TRY(tree.open(index.file, [&](TreeFile& file) -> Result<> {
    const std::vector<FileRef>& listed = file.contents().children;
    if (!file.contents().bands.empty())
      children = TRY(deserialize<std::vector<LateRef>>(TRY(file.read(0, 1))[0]));
    const auto is_listed = [&](const LateRef& child, const FileRef& ref) {
      return child.file.name == ref.name && index.file.is_above(child.file);
    };
    if (!children.empty() && std::ranges::equal(children, listed, is_listed)) return {};
    return fail(ErrorCode::damaged, "its children contradict its contents");
  }));
  return children;
}

Result<> for_each_late_file(Tree& tree, std::span<const LateRef> files,
                            const std::function<bool(const LateRef&)>& wanted,
                            const std::function<Result<>(const LateRef&)>& visit) {
  for (const LateRef& file : files) {
    if (!wanted(file)) continue;
    TRY(file.is_index() ? for_each_late_file(tree, TRY(children_of(tree, file)), wanted, visit)
                        : visit(file));
  }
  return {};
}

}  // namespace freezeframe::storage
