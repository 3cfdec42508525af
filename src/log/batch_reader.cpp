#include "log/batch_reader.h"

namespace freezeframe::storage {

Result<Batch> read_batch(const BatchRef& ref) {
  if (ref.recent) return ref.recent->batch();
  return std::get<BatchEntry>(TRY(read_entry(ref.place))).batch;
}

Result<> BatchReader::spend_on(const BatchRef& ref) {
  if (!allowance_) return {};
  if (ref.recent ? *allowance_ == 0 : !use_cache_ || *allowance_ < ref.weight()) {
    return would_block();
  }
  *allowance_ -= std::min(*allowance_, ref.weight());
  return {};
}

Result<Batch> BatchReader::load(const BatchRef& ref) const {
  if (may_block()) return read_batch(ref);
  std::optional<LogEntry> entry = read_cached_entry(ref.place);
  if (!entry) return would_block();
  return std::get<BatchEntry>(std::move(*entry)).batch;
}

Result<std::shared_ptr<const BatchView>> BatchReader::view(const BatchRef& ref) {
  TRY(spend_on(ref));
  if (ref.recent) return ref.recent;
  if (const auto kept = ref.kept.lock()) return BatchView::of(*kept, true);
  const Batch batch = TRY(load(ref));
  return BatchView::of(batch, ref.checked && ref.checksum == batch.checksum);
}

Result<const BatchContent*> BatchReader::read(const BatchRef& ref) {
  TRY(view(ref))->get_content(content_);
  return &content_;
}

Result<const Records*> BatchReader::read_saved(const BatchRef& ref, const Selection& sensors) {
  TRY(view(ref))->get_saved(content_.saved, sensors);
  return &content_.saved;
}

}  // namespace freezeframe::storage
