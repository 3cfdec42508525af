#include "history/repair/record_offers.h"

#include "base/check.h"
#include "history/repair/recut.h"

namespace freezeframe::storage {
namespace {

// No file that it lists has a record outside the spans, since any other may be of a branch that
// the asker has given up. What is absent or damaged here is left out.
class Offer {
 public:
  Offer(Folder folder, const HistoryShape& shape, Spans spans)
      : folder_(std::move(folder)), shape_(shape), spans_(std::move(spans)) {}

  // Returns whether all of it could be added.
  bool add(const FileRef& ref) {
    const Spans wanted = common(spans_, {span_of(ref)});
    if (wanted.empty()) return false;
    const Result<TreeFile> file = TreeFile::open(folder_, ref);
    if (!file) return false;
    const std::size_t before = files.size();
    bool is_whole = covers(spans_, span_of(ref));
    for (const FileRef& child : file->contents().children) is_whole = add(child) && is_whole;
    if (is_whole) {
      files.resize(before);
      files.push_back(ref);
    } else if (!ref.has_children()) {
      for (const Hold span : wanted) {
        if (const auto part = cut_from_block(folder_, shape_, ref, span)) files.push_back(*part);
      }
    }
    return is_whole;
  }

  void add(Sources& log, Hold span) {
    RARE_PATH("log is offered to a replica that lacks its records");
    if (const auto blocks = cut_from_log(shape_, log, span))
      files.insert(files.end(), blocks->begin(), blocks->end());
  }

  std::vector<FileRef> files;  // Oldest first.

 private:
  const Folder folder_;
  const HistoryShape& shape_;
  const Spans spans_;
};

}  // namespace

void RecordOffers::offer(Peer to, CopyNumber copy, Spans spans) {
  if (std::exchange(job_, true)) return;
  spans = common(spans, store_.base->kept);
  std::vector<std::pair<Sources, Hold>> logs;
  for (const Hold span : common(spans, {{store_.base->at(), end_of_time}}))
    logs.emplace_back(log_of(store_, span), span);
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.tree_folder, shape = store_.shape, base = store_.base,
       spans = std::move(spans), logs = std::move(logs)]() mutable {
        Offer offer(folder, shape, spans);
        for (const FileRef& root : base->roots) offer.add(root);
        for (auto& [log, span] : logs) offer.add(log, span);
        return std::move(offer.files);
      },
      [this, to, copy](const std::vector<FileRef>& files) {
        job_ = false;
        send_(to, FileChunk{.serial = unasked_serial,
                            .file = any_records,
                            .bytes = SharedBytes(serialize(files)),
                            .copy = copy});
      });
}

}  // namespace freezeframe::storage
