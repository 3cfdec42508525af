#include "history/repair/scrub_order.h"

#include <ranges>

#include "history/late/late_index.h"
#include "history/reading/remote_files.h"

namespace freezeframe::storage {
namespace {

FilePosition position_of(const FileRef& file) { return {file.to, file.level}; }
FilePosition position_of(const LateRef& late) {
  return {late.logged.greatest, raw(late.file.name)};
}

NextFile at_its_position(const FileRef& file) {
  const FilePosition own = position_of(file);
  return {file, own, own, file.has_children() ? after_all_at(file.from) : own};
}

const std::vector<FileRef>& roots_of(const Base& base, FileKind kind) {
  return kind == FileKind::rollups ? base.rollups.roots : base.roots;
}

std::optional<std::vector<FileRef>> children_of(const Tree& tree, const FileRef& index) {
  if (is_for_the_tier(tree.folder(), index)) return std::nullopt;
  const Result<TreeFile> file = TreeFile::open(tree.folder(), index);
  return file ? std::optional(file->contents().children) : std::nullopt;
}

std::optional<NextFile> first_after(const Tree& tree, const std::vector<FileRef>& files,
                                    FilePosition position) {
  for (const FileRef& ref : files) {
    if (position_of(ref) <= position || !tree.base().keeps(ref)) continue;
    const auto children = ref.has_children() ? children_of(tree, ref) : std::nullopt;
    const auto child = children ? first_after(tree, *children, position) : std::nullopt;
    return child.value_or(at_its_position(ref));
  }
  return std::nullopt;
}

std::optional<NextFile> last_before(const Tree& tree, const std::vector<FileRef>& files,
                                    FilePosition position) {
  for (const FileRef& ref : std::views::reverse(files)) {
    if (!tree.base().keeps(ref)) continue;
    if (position_of(ref) < position) return at_its_position(ref);
    if (!ref.has_children() || ref.from >= position.through) continue;
    const auto children = children_of(tree, ref);
    if (!children)
      return NextFile{ref, after_all_at(ref.from), position_of(ref), after_all_at(ref.from)};
    if (const auto child = last_before(tree, *children, position)) return child;
  }
  return std::nullopt;
}

}  // namespace

std::optional<NextFile> next_late_file(Tree tree, ScrubOrder order, FilePosition position,
                                       const Tree::Wanted& opens) {
  const bool rises = order == ScrubOrder::oldest_first;
  const auto precedes = [rises](FilePosition one, FilePosition other) {
    return rises ? one < other : other < one;
  };
  std::optional<NextFile> next;
  const auto is_better = [&](FilePosition first, FilePosition last) {
    return precedes(position, last) && (!next || precedes(first, next->position));
  };
  // The likeliest is taken first, so that few indexes need be opened.
  std::vector<LateRef> left;
  const auto add = [&](const std::vector<LateRef>& files) {
    for (const LateRef& late : files) {
      const FilePosition own = position_of(late);
      if (is_better(own, own))
        next = {late.file, own, own, late.is_index() ? FilePosition{late.logged.least} : own};
    }
    const auto first = static_cast<std::ptrdiff_t>(left.size());
    std::ranges::copy_if(files, std::back_inserter(left), &LateRef::is_index);
    if (rises) std::reverse(left.begin() + first, left.end());
  };
  for (add(tree.base().late.files); !left.empty();) {
    const LateRef index = left.back();
    left.pop_back();
    const FilePosition least{index.logged.least};
    const FilePosition greatest = after_all_at(index.logged.greatest);
    if ((rises ? is_better(least, greatest) : is_better(greatest, least)) && opens(index.file))
      add(children_of(tree, index).value_or(std::vector<LateRef>()));
  }
  return next;
}

std::optional<NextFile> next_file(const Tree& tree, FileKind kind, ScrubOrder order,
                                  FilePosition position) {
  if (kind == FileKind::late) {
    return next_late_file(tree, order, position, [&](const FileRef& index) {
      return !is_for_the_tier(tree.folder(), index);
    });
  }
  const std::vector<FileRef>& roots = roots_of(tree.base(), kind);
  return order == ScrubOrder::oldest_first ? first_after(tree, roots, position)
                                           : last_before(tree, roots, position);
}

std::optional<FilePosition> newest_position(const Base& base, FileKind kind) {
  std::optional<FilePosition> newest;
  if (kind == FileKind::late) {
    for (const LateRef& late : base.late.files)
      newest = std::max(newest, std::optional(position_of(late)));
  } else {
    for (const FileRef& root : roots_of(base, kind)) {
      if (base.keeps(root)) newest = position_of(root);
    }
  }
  return newest;
}

bool is_for_the_tier(const Folder& folder, const FileRef& ref) {
  return folder.tier && is_absent(folder, ref.name);
}

}  // namespace freezeframe::storage
