#include "history/late/late_entries.h"

namespace freezeframe::storage {

void LateEntries::append(const Records& rejected, std::span<const Verdict> why, Instant logged_at) {
  records.append(rejected, 0, rejected.size());
  reasons.insert(reasons.end(), why.begin(), why.end());
  logged.resize(size(), logged_at);
}

void LateEntries::append(const LateEntries& from, std::span<const std::uint32_t> rows) {
  records.append(from.records, rows);
  for (const std::uint32_t row : rows) {
    reasons.push_back(from.reasons[row]);
    logged.push_back(from.logged[row]);
  }
}

void LateEntries::append(const LateEntries& from) {
  records.append(from.records, 0, from.size());
  reasons.insert(reasons.end(), from.reasons.begin(), from.reasons.end());
  logged.insert(logged.end(), from.logged.begin(), from.logged.end());
}

void LateEntries::clear() {
  records.clear();
  reasons.clear();
  logged.clear();
}

LateEntries LateEntries::only(std::span<const std::uint32_t> rows) const {
  LateEntries some;
  some.append(*this, rows);
  return some;
}

}  // namespace freezeframe::storage
