#include "history/repair/strays.h"

#include <set>

#include "history/reading/remote_files.h"
#include "history/repair/salvage.h"

namespace freezeframe::storage {
namespace {

// Lists what is on the disk, and adds to `absent` the indexes at which that has to stop.
Result<std::vector<FileRef>> list_local(Tree tree, const Tree::Wanted& wanted,
                                        std::vector<FileRef>& absent) {
  std::vector<FileRef> roots = tree.base().roots;
  std::ranges::copy(tree.base().rollups.roots, std::back_inserter(roots));
  for (const LateRef& late : tree.base().late.files) {
    if (late.is_index()) roots.push_back(late.file);
  }
  return tree.list(roots, [&](const FileRef& ref) {
    if (!wanted(ref)) return false;
    if (!ref.has_children() || !is_absent(tree.folder(), ref.name)) return true;
    absent.push_back(ref);
    return false;
  });
}

}  // namespace

// The folder is listed first, since files may come back from the tier meanwhile.
Result<Leftovers> find_leftovers(const Tree& tree) {
  const Folder& folder = tree.folder();
  const std::vector<std::string> present = TRY(folder.disk->list(folder.path));
  std::set<std::string> names(present.begin(), present.end());
  std::vector<FileRef> absent;
  const auto listed = TRY(list_local(
      tree, [](const FileRef&) { return true; }, absent));
  for (const std::vector<FileRef>& files : {listed, absent, tree.base().late.refs()}) {
    for (const FileRef& ref : files) names.erase(file_name(ref.name));
  }

  Leftovers leftovers;
  for (const std::string& name : names) {
    const Result<FileRef> file =
        absent.empty() ? fail({ErrorCode::not_found, {}}) : describe_file(folder, name);
    if (!file && !is_for_good(file.error())) return fail(file.error());
    const auto may_list_it = [&](const FileRef& index) { return index.is_above(*file); };
    if (file && tree.base().keeps(*file) && std::ranges::any_of(absent, may_list_it)) {
      leftovers.strays.push_back(*file);
    } else {
      leftovers.garbage.push_back(name);
    }
  }
  return leftovers;
}

Result<bool> is_beneath_absent_index(const Tree& tree, const FileRef& file) {
  std::vector<FileRef> absent;
  TRY(list_local(
      tree, [&](const FileRef& ref) { return ref.is_above(file); }, absent));
  return !absent.empty();
}

}  // namespace freezeframe::storage
