#include "gateway/spool/entry.h"

#include <numeric>

#include "base/check.h"
#include "base/codec.h"
#include "wire/batch.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {
namespace {

// Several times the largest that is written.
constexpr std::size_t part_size_max = 16 << 20;

// Far enough inside the span of instants that no sum of two, or difference, can overflow.
template <class Time>
bool is_in_span(Time time) {
  return time > Time{beginning_of_time.time_since_epoch()} &&
         time < Time{end_of_time.time_since_epoch()};
}

Result<Bytes> read_exactly(File& file, std::uint64_t& offset, std::size_t size,
                           std::optional<std::uint64_t> sum) {
  Bytes bytes(std::min(size, part_size_max));
  if (TRY(file.read(offset, bytes)) != size || (sum && checksum(bytes) != *sum)) {
    return fail(ErrorCode::damaged, "the entry at byte {} is cut short or damaged", offset);
  }
  offset += size;
  return bytes;
}

// Notes what the batch does not carry, by the batch's rows.
void go_by_batch(const RunTable& records, StoredBody& stored) {
  const bool any_before_due = records.any_has(came_before_due);
  if (stored.effects.empty() && !any_before_due) return;
  const std::vector<Token> causes = std::exchange(stored.causes, {});
  const std::vector<std::uint32_t> effects = std::exchange(stored.effects, {});
  const std::vector<std::uint32_t> order = records.order();
  std::vector<bool> is_effect(records.size());
  for (const std::uint32_t row : effects) is_effect[row] = true;
  for (std::uint32_t row = 0; row < records.size(); ++row) {
    const std::uint32_t own = order[row];
    if (any_before_due && (records.record(own).flags & came_before_due) != 0)
      stored.before_due.push_back(row);
    if (!is_effect[own]) continue;
    for (const std::uint32_t& effect : std::ranges::equal_range(effects, own)) {
      stored.causes.push_back(causes[&effect - effects.data()]);
      stored.effects.push_back(row);
    }
  }
}

void fold_tickets(std::span<const std::uint64_t> tickets, StoredBody& stored) {
  stored.tickets.reserve(tickets.size());
  stored.counts.reserve(tickets.size());
  for (const std::uint64_t ticket : tickets) {
    if (!stored.tickets.empty() && stored.tickets.back() == ticket) {
      ++stored.counts.back();
    } else {
      stored.tickets.push_back(ticket);
      stored.counts.push_back(1);
    }
  }
}

Result<> decode_records_of(const StoredBody& stored, Records& records) {
  if (stored.batch.empty()) return decode_records(stored.records.span(), records);
  BatchContent content;
  TRY(decode_body(stored.batch, content));
  records = std::move(content.saved);
  for (const std::uint32_t row : stored.before_due) {
    if (row < records.size()) records.flags[row] |= came_before_due;
  }
  return {};
}

// An old release marked what seemed early by a clock that may have been anything. All came by the
// entry's writing, and a marked one also well before that clock showed its time. So a mark stands
// if the clock proves right, and goes if it proves slow.
void estimate_arrivals(SpoolBody& body, Duration max_skew) {
  body.arrivals.assign(body.records.size(), *body.unconfirmed_at);
  for (std::size_t row = 0; row < body.records.size(); ++row) {
    std::uint32_t& flags = body.records.flags[row];
    if (is_untimed(flags)) continue;
    flags |= unjudged;
    if ((flags & came_early) == 0) continue;
    const Instant due = std::clamp(body.records.stamp[row], body.machine_started, end_of_time);
    const Uptime came_by{due - body.machine_started - max_skew * 3 / 2};
    body.arrivals[row] = std::min(body.arrivals[row], came_by);
  }
}

}  // namespace

void list_tickets(const StoredBody& stored, std::vector<std::uint64_t>& tickets) {
  tickets.resize(std::reduce(stored.counts.begin(), stored.counts.end(), std::size_t{0}));
  auto next = tickets.begin();
  for (std::size_t run = 0; run < stored.counts.size(); ++run)
    next = std::fill_n(next, stored.counts[run], stored.tickets.at(run));
}

void encode_entry(SpoolLabel label, RunTable& records, const SharedBytes& batch,
                  std::vector<bool>& named, Records& scratch, Bytes& out) {
  StoredBody stored{.causes = records.causes(),
                    .effects = records.effects(),
                    .arrivals = records.arrivals(),
                    .batch = batch};
  for (const SensorId sensor : records.sensors()) {
    if (raw(sensor) >= named.size()) named.resize(raw(sensor) + 1);
    if (named[raw(sensor)]) continue;
    named[raw(sensor)] = true;
    label.sensors.push_back(sensor);
  }
  if (batch.empty()) {
    std::vector<std::uint64_t> tickets;
    records.list_tickets(tickets);
    fold_tickets(tickets, stored);
    Bytes table;
    records.copy_to(scratch);
    encode_records(scratch, table);
    stored.records = SharedBytes(std::move(table));
  } else {
    fold_tickets(records.tickets(), stored);
    go_by_batch(records, stored);
  }
  // The body is encoded in its place, and the label, whose size is known, afterwards.
  const std::size_t start = out.size();
  const std::size_t body_start = start + entry_head_size + serialize(label).size();
  out.resize(body_start);
  codec::Writer(out).put(stored);
  label.count = static_cast<std::uint32_t>(records.size());
  label.body_size = static_cast<std::uint32_t>(out.size() - body_start);
  label.body_checksum = checksum(ByteSpan(out).subspan(body_start));
  const Bytes encoded_label = serialize(label);
  store(&out[start], static_cast<std::uint32_t>(encoded_label.size()));
  store(&out[start + sizeof(std::uint32_t)], checksum(encoded_label));
  std::ranges::copy(encoded_label, &out[start + entry_head_size]);
}

Result<SpoolLabel> read_label(File& file, std::uint64_t& offset) {
  const Bytes head = TRY(read_exactly(file, offset, entry_head_size, std::nullopt));
  const auto sum = load<std::uint64_t>(&head[sizeof(std::uint32_t)]);
  return deserialize<SpoolLabel>(
      TRY(read_exactly(file, offset, load<std::uint32_t>(head.data()), sum)));
}

Result<StoredEntry> read_stored_entry(File& file, std::uint64_t& offset) {
  SpoolLabel label = TRY(read_label(file, offset));
  const SharedBytes bytes(TRY(read_exactly(file, offset, label.body_size, label.body_checksum)));
  return StoredEntry{std::move(label), TRY(deserialize<StoredBody>(bytes.span(), &bytes))};
}

Result<SpoolBody> read_entry(File& file, std::uint64_t& offset) {
  return TRY(read_stored_entry(file, offset)).decode();
}

Result<SpoolBody> StoredEntry::decode() const {
  SpoolBody body{.causes = stored.causes,
                 .effects = stored.effects,
                 .arrivals = stored.arrivals,
                 .boot = label.boot,
                 .machine_started = label.machine_started,
                 .unconfirmed_at = label.unconfirmed_at,
                 .is_of_old_release = label.boot == BootId{} && label.machine_started == Instant{}};
  TRY(decode_records_of(stored, body.records));
  if (body.is_of_old_release) {
    // It had fewer flags of its own, and kept whatever a writer set in their place.
    for (std::uint32_t& flags : body.records.flags) flags &= ~(own_flags & ~came_early);
    if (label.unconfirmed_at && is_in_span(*label.unconfirmed_at) && is_in_span(label.written)) {
      body.machine_started = label.written - label.unconfirmed_at->time_since_epoch();
    } else {
      body.unconfirmed_at.reset();
    }
  }
  if (body.records.size() != label.count || stored.tickets.size() != stored.counts.size() ||
      std::reduce(stored.counts.begin(), stored.counts.end(), std::uint64_t{0}) != label.count ||
      body.causes.size() != body.effects.size() || body.arrivals.size() > label.count ||
      !std::ranges::all_of(body.arrivals, is_in_span<Uptime>) ||
      !is_in_span(body.machine_started)) {
    return fail(ErrorCode::damaged, "an entry is malformed");
  }
  list_tickets(stored, body.tickets);
  return body;
}

// A label gives its size twice, which rules out nearly every other place without a checksum.
Result<std::uint64_t> find_entry(File& file, std::uint64_t offset, std::uint64_t end) {
  constexpr std::size_t sizes_end = entry_head_size + sizeof(std::uint32_t);
  for (Bytes bytes(Parcel::bytes_max); offset + sizes_end <= end;) {
    const std::size_t size = TRY(file.read(offset, bytes));
    if (size < sizes_end) break;
    for (std::size_t at = 0; at + sizes_end <= size && offset < end; ++at, ++offset) {
      const std::uint64_t fields = load<std::uint32_t>(&bytes[at + entry_head_size]);
      if (fields < sizeof(Instant) || fields > end - offset ||
          load<std::uint32_t>(&bytes[at]) != fields + sizeof(std::uint32_t)) {
        continue;
      }
      std::uint64_t past = offset;
      if (read_label(file, past)) return offset;
    }
  }
  return end;
}

void SpoolBody::date_arrivals(const Hindsight& known) {
  const Now to = known.start;
  if (is_of_old_release && unconfirmed_at) {
    estimate_arrivals(*this, known.max_skew);
    // Were it of an earlier boot, they came sooner still. So no sound record is taken for early.
    if (*unconfirmed_at <= to.steady) return;
  }
  if (is_same_boot(boot, known.boot)) return;
  const Instant corrected = machine_started + std::clamp(known.sensors_correction,
                                                         beginning_of_time - machine_started, 0ns);
  const auto proven = known.boots.find(boot);
  const Instant started = proven != known.boots.end() ? proven->second : corrected;
  for (Uptime& came : arrivals) {
    const Instant shown = started + came.time_since_epoch();
    came = to.steady - (known.possible_from <= shown && shown < to.wall ? to.wall - shown : 0ns);
  }
}

void SpoolBody::add_to(RunTable& table, Layouts& layouts, bool with_tickets,
                       const std::function<bool(SensorId)>& only) const {
  std::vector<std::uint32_t> numbers;
  numbers.reserve(records.layouts.size());
  for (const Layout& layout : records.layouts) numbers.push_back(layouts.intern(layout));
  std::size_t cause = 0;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const std::size_t first_cause = cause;
    while (cause < effects.size() && effects[cause] == row) ++cause;
    const Record record = records[row];
    if (only && !only(record.key.sensor)) continue;
    std::uint32_t flags = record.flags;
    if (row >= arrivals.size()) flags &= ~unjudged;
    Offer offer{record.key,
                record.time,
                flags,
                record.values,
                std::span(causes).subspan(first_cause, cause - first_cause),
                with_tickets ? tickets[row] : 0};
    if (row < arrivals.size()) set_came(offer, arrivals[row]);
    table.add(offer, flags, record.stamp, numbers[records.layout[row]]);
  }
}

}  // namespace freezeframe::gateway
