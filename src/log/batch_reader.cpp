#include "log/batch_reader.h"

#include "wire/table_view.h"

namespace freezeframe::storage {
namespace {

// Above the largest batch at full load, which has about 5 ms of 400 sensors.
constexpr std::size_t kept_records_max = 4096;
constexpr std::size_t kept_values_max = 128 << 10;

}  // namespace

Result<Batch> read_batch(const BatchRef& ref) {
  if (ref.recent) return *ref.recent;
  return std::get<BatchEntry>(TRY(read_entry(ref.place))).batch;
}

Result<const BatchContent*> BatchReader::decode(const Batch& batch) {
  Decoded& slot = decoded_.at(oldest_);
  slot.number = 0;
  TRY(decode_batch(batch, slot.content));
  slot.stream = batch.stream;
  slot.number = batch.number;
  oldest_ = (oldest_ + 1) % decoded_.size();
  return &slot.content;
}

Result<> BatchReader::spend_on(const BatchRef& ref) {
  if (!allowance_) return {};
  if (ref.recent ? *allowance_ == 0 : !use_cache_ || *allowance_ < ref.weight()) {
    return would_block();
  }
  *allowance_ -= std::min(*allowance_, ref.weight());
  return {};
}

const BatchContent* BatchReader::find(const BatchRef& ref) const {
  for (const Decoded& slot : decoded_) {
    if (slot.stream == ref.stream && slot.number == ref.number) return &slot.content;
  }
  return nullptr;
}

Result<Batch> BatchReader::load(const BatchRef& ref) const {
  if (ref.recent || may_block()) return read_batch(ref);
  std::optional<LogEntry> entry = read_cached_entry(ref.place);
  if (!entry) return would_block();
  return std::get<BatchEntry>(std::move(*entry)).batch;
}

Result<const BatchContent*> BatchReader::read(const BatchRef& ref) {
  TRY(spend_on(ref));
  if (const BatchContent* content = find(ref)) return content;
  return decode(TRY(load(ref)));
}

Result<const Records*> BatchReader::read_saved(const BatchRef& ref, const Selection& sensors) {
  if (!sensors || find(ref) != nullptr) return &TRY(read(ref))->saved;
  TRY(spend_on(ref));
  const Batch batch = TRY(load(ref));
  const std::optional<TableView> table = TableView::of(batch);
  if (!table) return &TRY(decode(batch))->saved;
  table->get_sensors(*sensors, selected_);
  return &selected_;
}

void BatchReader::shrink() {
  selected_ = {};
  for (Decoded& slot : decoded_) {
    const Records& saved = slot.content.saved;
    if (saved.sensor.capacity() > kept_records_max || saved.values.capacity() > kept_values_max) {
      slot = {};
    }
  }
}

}  // namespace freezeframe::storage
