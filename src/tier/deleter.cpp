#include "tier/deleter.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"
#include "tier/branches.h"
#include "tier/failing_files.h"

namespace freezeframe::tier {
namespace {

// Two minutes of a busy group, with their receipts.
constexpr std::size_t page_keys = 256;

// Keys are in order of their last instants, so all that follow such a file are kept too.
bool is_past_all_gaps(const FileRef& file, const Need& kept) {
  if (file.is_late()) return kept.covers_span_of(file);
  const std::vector<Hold>& spans = kept.spans_beside(file);
  return !spans.empty() && spans.back().to == end_of_time && file.to > spans.back().from;
}

}  // namespace

Result<bool> Deleter::step(const std::shared_ptr<ObjectStore>& store, const Home& home,
                           Chain<Manifest>& manifests) {
  const auto kept_by_any_branch = [&]() -> Result<Need> {
    Need kept = TRY(kept_by_other_branches(store, home));
    kept.add(manifests.latest().kept);
    return kept;
  };
  if (!pass_) {
    if (manifests.latest().kept == done_) return false;
    Need kept = TRY(kept_by_any_branch());
    if (kept == done_) return false;
    pass_ = Pass{std::move(kept)};
  }
  Pass& pass = *pass_;
  const std::vector<std::string> keys =
      TRY(store->list(home.files(pass.kind), pass.after, page_keys));
  // A file of the late log may be claimed by name just before it is uploaded.
  TRY(manifests.refresh());
  const Need kept = TRY(kept_by_any_branch());

  bool ended = keys.size() < page_keys;
  std::string spared;  // If that is a receipt, its file stays too.
  // A receipt comes after its file, and goes first.
  for (const std::string& key : boost::adaptors::reverse(keys)) {
    const std::optional<FileRef> file = file_in(key, pass.kind);
    ended = ended || (file && is_past_all_gaps(*file, kept));
    if (!file || kept.covers(*file) || spared.starts_with(key)) continue;
    RARE_PATH("tier: an object is deleted");
    const Result<> removed = store->remove(key);
    if (removed) continue;
    if (!is_of_one_key(*store, removed.error())) return fail(removed.error());
    spared = key;
    pass.failure = {removed.error().code, fmt::format("the object {} cannot be deleted ({})", key,
                                                      removed.error().message)};
  }
  pass.after = ended ? "" : keys.back();
  if (!ended) return true;
  if (pass.kind != FileKind::rollups) {
    pass.kind = static_cast<FileKind>(raw(pass.kind) + 1);
    return true;
  }
  Pass ended_pass = *std::exchange(pass_, std::nullopt);
  if (ended_pass.failure) return fail(std::move(*ended_pass.failure));
  done_ = std::move(ended_pass.kept);
  return false;
}

}  // namespace freezeframe::tier
