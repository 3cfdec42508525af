#include "log/batch_reader.h"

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

Result<const BatchContent*> BatchReader::read(const BatchRef& ref) {
  if (allowance_) {
    if (!ref.recent || *allowance_ == 0) return would_block();
    *allowance_ -= std::min(*allowance_, ref.weight());
  }
  for (const Decoded& slot : decoded_) {
    if (slot.stream == ref.stream && slot.number == ref.number) return &slot.content;
  }
  return decode(TRY(read_batch(ref)));
}

void BatchReader::shrink() {
  for (Decoded& slot : decoded_) {
    const Records& saved = slot.content.saved;
    if (saved.sensor.capacity() > kept_records_max || saved.values.capacity() > kept_values_max) {
      slot = {};
    }
  }
}

}  // namespace freezeframe::storage
