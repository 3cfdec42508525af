#include "history/late/late_part.h"

#include <algorithm>

#include "base/codec.h"

namespace freezeframe::storage {
namespace {

struct LatePart {
  Bytes records;
  std::vector<Verdict> reasons;
};

// Written only when it must be, so that replicas of different versions make the same blocks.
struct LongLatePart {
  Bytes records;
  std::vector<Verdict> reasons;
  std::vector<Bytes> more_records;
};

}  // namespace

void put_late_part(Bytes& out, const Records& records, const std::vector<Verdict>& reasons,
                   std::size_t table_max) {
  if (records.size() <= table_max)
    return codec::Writer(out).put(LatePart{encoded(records), reasons});
  LongLatePart part{.reasons = reasons};
  for (std::size_t first = 0; first < records.size(); first += table_max) {
    Records table;
    table.append(records, first, std::min(first + table_max, records.size()));
    (first == 0 ? part.records : part.more_records.emplace_back()) = encoded(table);
  }
  codec::Writer(out).put(part);
}

Result<> get_late_part(ByteSpan bytes, Records& records, std::vector<Verdict>& reasons) {
  LongLatePart part = TRY(deserialize<LongLatePart>(bytes));
  TRY(decode_records(part.records, records));
  Records table;
  for (const Bytes& more : part.more_records) {
    TRY(decode_records(more, table));
    records.append(table, 0, table.size());
  }
  reasons = std::move(part.reasons);
  if (reasons.size() != records.size()) return fail(ErrorCode::damaged, "its late log is uneven");
  return {};
}

}  // namespace freezeframe::storage
