#include "history/repair/graft.h"

#include "base/check.h"
#include "history/reading/remote_files.h"
#include "history/repair/merge_plan.h"

namespace freezeframe::storage {
namespace {

FileRef stand_in_for(Hold span) {
  return {.name = FileName{checksum(serialize(span))}, .from = span.from, .to = span.to};
}

bool is_among(const FileRef& file, std::span<const FileRef> files) {
  return std::ranges::count(files, file.name, &FileRef::name) != 0;
}

// Adds the file, or its children if it is above one of those.
Result<> add_opened(const Tree& tree, const FileRef& ref, std::span<const FileRef> sought,
                    std::vector<FileRef>& files) {
  if (!tree.base().keeps(ref)) return {};
  if (is_among(ref, sought) || !has_any(ref, sought)) {
    files.push_back(ref);
    return {};
  }
  const TreeFile index = TRY(TreeFile::open(tree.folder(), ref));
  for (const FileRef& child : index.contents().children)
    TRY(add_opened(tree, child, sought, files));
  return {};
}

bool lie_apart(const std::vector<FileRef>& files) {
  const auto overlap = [](const FileRef& one, const FileRef& next) { return next.from < one.to; };
  const auto is_of_records = [](const FileRef& file) {
    return file.from < file.to && !file.is_rollup();
  };
  return std::ranges::all_of(files, is_of_records) &&
         std::ranges::adjacent_find(files, overlap) == files.end();
}

}  // namespace

std::optional<Graft> graft(const Tree& own, std::span<const FileRef> missing,
                           std::vector<FileRef> offered) {
  if (!lie_apart(offered)) return std::nullopt;
  Graft made{own.base()};
  // What is offered under its own name will simply be fetched.
  std::erase_if(offered, [&](const FileRef& file) { return is_among(file, missing); });
  const Spans offered_spans = spans_of(offered);
  std::ranges::copy_if(missing, std::back_inserter(made.replaced), [&](const FileRef& file) {
    const bool has_entries = file.rejected != TimeSpan() && file.to > own.base().late.through;
    return !common(offered_spans, {span_of(file)}).empty() && !has_entries &&
           is_absent(own.folder(), file.name);
  });
  std::vector<FileRef>& roots = made.base.roots;
  roots.clear();
  for (const FileRef& root : own.base().roots) {
    if (!add_opened(own, root, made.replaced, roots)) return std::nullopt;
  }
  std::erase_if(made.replaced, [&](const FileRef& file) { return !is_among(file, roots); });
  const Spans gaps = spans_of(made.replaced);
  std::erase_if(offered, [&](const FileRef& file) { return !covers(gaps, span_of(file)); });
  if (offered.empty()) return std::nullopt;

  RARE_PATH("records that no peer has come from another node");
  std::erase_if(roots, [&](const FileRef& file) { return is_among(file, made.replaced); });
  std::ranges::transform(without(common(gaps, own.base().kept), spans_of(offered)),
                         std::back_inserter(roots), stand_in_for);
  roots.insert(roots.end(), offered.begin(), offered.end());
  std::ranges::sort(roots, {}, &FileRef::from);
  return made;
}

}  // namespace freezeframe::storage
