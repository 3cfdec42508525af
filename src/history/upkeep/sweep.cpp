#include "history/upkeep/sweep.h"

#include "base/check.h"
#include "history/blocks/loose_notes.h"
#include "history/reading/remote_files.h"
#include "history/repair/strays.h"

namespace freezeframe::storage {
namespace {

// In rising order of weight.
enum class Listed : std::uint8_t { no, perhaps, yes };

// A file of the late log is noted before it is known to be one, but its base times are.
bool may_list(const FileRef& index, const FileRef& file) {
  if (!index.is_late() || (file.is_late() && file.from != end_of_time)) return index.is_above(file);
  return index.level > file.level && file.rejected != TimeSpan() &&
         index.rejected.least <= file.rejected.least &&
         file.rejected.greatest <= index.rejected.greatest;
}

class Sweeper {
 public:
  explicit Sweeper(const Tree& tree)
      : folder_(tree.folder()), base_(tree.base()), roots_(base_.all_roots()) {}

  // Removes whatever the base does not list of this file and of those beneath it, children first.
  Result<> prune(const FileRef& file) {
    if (is_absent(folder_, file.name)) return {};
    const Listed listed = TRY(find(file, roots_));
    if (listed == Listed::perhaps) return put_off(file);
    const bool is_whole =
        listed == Listed::yes && (file.is_late() || covers(base_.kept_beside(file), span_of(file)));
    if (file.has_children() && !is_whole) {
      const TreeFile index = TRY(TreeFile::open(folder_, file));
      for (const FileRef& child : index.contents().children) TRY(prune(child));
    }
    return listed == Listed::yes ? Result<>() : remove_all(folder_, {file});
  }

  Result<> prune_noted(std::string_view kind) {
    const LooseNotes notes(folder_, kind);
    const std::vector<FileRef> files = TRY(notes.list());
    for (const FileRef& file : files) {
      const std::size_t put_off_before = put_off_;
      TRY(prune(file));
      if (kind == LooseNotes::written || put_off_ == put_off_before) TRY(notes.remove(file));
    }
    return {};
  }

  // It is beneath an index that is in the tier, or has yet to be fetched.
  Result<> put_off(const FileRef& file) {
    ++put_off_;
    return LooseNotes(folder_, LooseNotes::fetched).add(file);
  }

 private:
  Result<Listed> find(const FileRef& file, const std::vector<FileRef>& among) const {
    const auto same = std::ranges::find(among, file.name, &FileRef::name);
    if (same != among.end()) return base_.keeps(*same) ? Listed::yes : Listed::no;
    Listed listed = Listed::no;
    for (const FileRef& index : among) {
      if (listed == Listed::yes || !may_list(index, file) || !base_.keeps(index)) continue;
      const Result<TreeFile> opened = TreeFile::open(folder_, index);
      if (!opened && opened.error().code != ErrorCode::not_found) return fail(opened.error());
      listed =
          std::max(listed, opened ? TRY(find(file, opened->contents().children)) : Listed::perhaps);
    }
    // No index can list a block that has expired.
    const bool has_expired = file.rejected == TimeSpan() && !base_.keeps(file);
    return listed == Listed::perhaps && has_expired ? Listed::no : listed;
  }

  const Folder& folder_;
  const Base& base_;
  const std::vector<FileRef> roots_;
  std::size_t put_off_ = 0;
};

Result<> sweep_what_is_loose(const Tree& tree) {
  Sweeper sweeper(tree);
  TRY(sweeper.prune_noted(LooseNotes::fetched));
  TRY(sweeper.prune_noted(LooseNotes::written));
  for (const FileRef& file : tree.base().loose.value_or(std::vector<FileRef>()))
    TRY(sweeper.prune(file));
  return TreeFileWriter::remove_drafts(tree.folder());
}

}  // namespace

Result<> sweep_after_change(const Tree& tree, const std::vector<FileRef>& dropped) {
  TRY(remove_all(tree.folder(), dropped));
  return Sweeper(tree).prune_noted(LooseNotes::written);
}

Result<> sweep(const Tree& tree) {
  if (tree.base().loose && sweep_what_is_loose(tree)) return {};
  RARE_PATH("the whole history is swept");
  const Folder& folder = tree.folder();
  const Leftovers leftovers = TRY(find_leftovers(tree));
  for (const std::string& name : leftovers.garbage) TRY(folder.disk->remove(folder.path_of(name)));
  for (const FileRef& stray : leftovers.strays) TRY(Sweeper(tree).put_off(stray));
  return sweep_what_is_loose(tree);
}

Result<> remove_all(const Folder& folder, const std::vector<FileRef>& files) {
  for (const FileRef& ref : files) TRY(folder.disk->remove(folder.path_of(file_name(ref.name))));
  return {};
}

}  // namespace freezeframe::storage
