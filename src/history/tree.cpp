#include "history/tree.h"

namespace freezeframe::storage {

Result<> Tree::open(const FileRef& ref, const std::function<Result<>(TreeFile&)>& use) {
  damaged_.reset();
  Result<TreeFile> file = TreeFile::open(folder_, ref);
  return blame(ref, file ? use(*file) : fail(file.error()));
}

Result<> Tree::blame(const FileRef& ref, Result<> outcome) {
  if (progress_) *progress_ = true;
  // A file further down may have been blamed already, and a bad query is no file's fault.
  if (outcome || damaged_ || outcome.error().code == ErrorCode::usage) return outcome;
  damaged_ = ref;
  return fail(ErrorCode::damaged, "{}: {}", folder_.path_of(file_name(ref.name)),
              outcome.error().message);
}

Result<bool> Tree::walk(const Wanted& wanted, const Visit& visit) {
  return walk(base_->roots, wanted, visit);
}

Result<bool> Tree::walk(const std::vector<FileRef>& files, const Wanted& wanted,
                        const Visit& visit) {
  bool more = true;
  for (auto ref = files.begin(); more && ref != files.end(); ++ref) {
    if (!wanted(*ref) || !base_->keeps(*ref)) continue;
    TRY(open(*ref, [&](TreeFile& file) -> Result<> {
      Block block(file);
      more =
          TRY(ref->level == 0 ? visit(*ref, block) : walk(file.contents().children, wanted, visit));
      return {};
    }));
  }
  return more;
}

Result<> Tree::with_block_at(Instant at, const std::function<Result<>(Block&)>& use) {
  const bool passed_all =
      TRY(walk([&](const FileRef& ref) { return ref.from <= at && at <= ref.to; },
               [&](const FileRef&, Block& block) -> Result<bool> {
                 TRY(use(block));
                 return false;
               }));
  if (passed_all) return fail(ErrorCode::unavailable, "{} has no such block", folder_.path);
  return {};
}

Result<std::vector<FileRef>> Tree::list(const std::vector<FileRef>& roots, const Wanted& wanted) {
  std::vector<FileRef> found;
  TRY(list(roots, wanted, found));
  return found;
}

Result<> Tree::list(const std::vector<FileRef>& files, const Wanted& wanted,
                    std::vector<FileRef>& found) {
  for (const FileRef& ref : files) {
    if (!base_->keeps(ref) || !wanted(ref)) continue;
    if (ref.has_children()) {
      TRY(open(ref, [&](TreeFile& file) { return list(file.contents().children, wanted, found); }));
    }
    found.push_back(ref);
  }
  return {};
}

}  // namespace freezeframe::storage
