#include <absl/strings/numbers.h>

#include <thread>

#include "base/codec.h"
#include "client/cursor.h"
#include "client/event_walk.h"
#include "client/moved_sensors.h"
#include "freezeframe/changes.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using reads::FeedCursor;

// A span is chosen to have about the first number of records. A batch ends within its span only
// past one of the others, since what was read ahead is then thrown away.
constexpr std::size_t batch_records_wanted = 1 << 18;
constexpr std::size_t batch_records_max = 1 << 20;
constexpr std::size_t batch_values_max = 64 << 20;

constexpr Duration first_span = 100ms;
constexpr Duration span_max = std::chrono::years(10);
constexpr int span_growth_max = 8;

// A feed that has caught up reads this often, and gives a cursor that often if it finds nothing.
constexpr Duration follow_every = 50ms;
constexpr Duration empty_batch_every = 1s;

// Of a span's end. The last instant of all would stand for the present names.
constexpr Instant last_of_a_feed = reads::last_instant - 1ns;

std::uint64_t selection_hash(const ChangeOptions& options) {
  const auto sorted = [](auto list) {
    std::ranges::sort(list);
    return list;
  };
  const ReadOptions& read = options.read;
  std::uint64_t hash = options.with_late ? 1 : 0;
  const auto add = [&](const auto& part) { hash = checksum(serialize(part), hash); };
  add(options.partition);
  add(read.sensors ? std::optional(sorted(*read.sensors)) : std::nullopt);
  add(sorted(read.filter.globs));
  add(sorted(read.filter.tags));
  add(sorted(read.classes));
  add(sorted(read.channels));
  add(read.channels.empty() ? std::vector<ChannelAlias>() : read.aliases);
  return hash;
}

// A span that is lost later and began before the cursor had records that the feed has given.
std::uint64_t losses_hash(const Dataset& dataset, const FeedCursor& cursor) {
  std::vector<LostSpan> spans = dataset.lost_spans();
  const Instant given = cursor.after ? cursor.after->stamp.instant : cursor.through;
  std::erase_if(spans, [&](const LostSpan& span) { return span.after >= given; });
  return checksum(serialize(spans));
}

Result<> check_change_options(const ChangeOptions& options) {
  const ReadOptions& read = options.read;
  if (options.from && !options.cursor.empty())
    return fail(ErrorCode::usage, "give an instant to start from or a cursor, and not both");
  if (!options.from && options.cursor.empty() && !options.follow)
    return fail(ErrorCode::usage, "give an instant to start from or a cursor, or follow");
  if (read.allow_lost)
    return fail(ErrorCode::usage, "a feed never passes over lost instants: start again after them");
  if (options.partition.number >= options.partition.count)
    return fail(ErrorCode::usage, "there is no such partition");
  if (!read.derive.empty() || read.current_names || read.is_with_late() || read.names_at ||
      read.classes_at || read.own_groups_only) {
    return fail(ErrorCode::usage,
                "a feed gives stored records by the names of their own instants, so it takes no "
                "derived channels, present names or revision");
  }
  return {};
}

bool passes(const Error& error) {
  return error.code == ErrorCode::unstable || error.code == ErrorCode::unavailable ||
         error.code == ErrorCode::overloaded;
}

// Gathers the records of a read that come after a position, until it has enough for a batch.
class Gathering {
 public:
  Gathering(const std::optional<RangePosition>& after, Partition partition)
      : after_(after), partition_(partition) {}

  Result<> add(const Records& page) {
    std::size_t first = 0;
    while (after_ && first < page.size() && position_of(page, first) <= *after_) ++first;
    if (first == page.size()) return {};
    if (partition_.count == 1) {
      records.append(page, first, page.size());
    } else {
      std::vector<std::uint32_t> rows;
      for (std::size_t row = first; row < page.size(); ++row) {
        if (raw(page.sensor[row]) % partition_.count == partition_.number) rows.push_back(row);
      }
      records.append(page, rows);
    }
    if (records.size() < batch_records_max && records.values.size() < batch_values_max) return {};
    cut_at = position_of(page, page.size() - 1);
    return fail(ErrorCode::failed, "the batch is full");
  }

  // For what the read gave, which a full batch has cut short.
  Result<> end(Result<> read) const { return cut_at ? Result<>() : read; }

  Records records;
  std::optional<RangePosition> cut_at;

 private:
  const std::optional<RangePosition> after_;
  const Partition partition_;
};

}  // namespace

class ChangeFeed::Impl {
 public:
  Impl(Reader& reader, ChangeOptions options)
      : reader_(reader), reads_(ReaderInside::of(reader)), options_(std::move(options)) {}

  Result<> open();
  Result<std::optional<ChangeBatch>> next();

 private:
  // What a read has found. The feed moves on only once its batch is whole.
  struct Step {
    Records records;
    FeedCursor cursor;
    Instant names_at;
  };

  Result<Instant> stable() const;
  Result<> check_selects_any() const;
  Result<> resume(const Dataset& dataset);
  Result<> move_to(FeedCursor cursor, const Dataset& dataset);
  bool owes_late() const {
    return with_late_ && !cursor_.after && cursor_.logged < cursor_.through;
  }
  bool is_at_end() const { return cursor_.through >= end_ && !owes_late(); }
  Result<Step> take_step();
  Result<> read_range(Instant from, Instant to, const ReadOptions& options,
                      const std::function<Result<>(const Records&)>& each);
  Result<Step> read_final(Instant to);
  Result<Step> read_late();
  Result<ChangeBatch> batch_of(Step step);

  Reader& reader_;
  reads::DatasetReads& reads_;
  const ChangeOptions options_;
  bool with_late_ = false;
  FeedCursor cursor_;
  Instant end_ = last_of_a_feed;
  Instant stable_ = beginning_of_time;  // As it was last found.
  Uptime found_stable_at_ = long_ago;
  Duration span_ = first_span;
  bool has_ended_ = false;
};

Result<Instant> ChangeFeed::Impl::stable() const {
  const ReadOptions& read = options_.read;
  return std::min(
      TRY(reader_.stable({.wait = read.wait, .replica = read.replica, .classes = read.classes})),
      last_of_a_feed);
}

Result<> ChangeFeed::Impl::open() {
  TRY(check_change_options(options_));
  const std::shared_ptr<const Dataset> dataset = reader_.fetch_dataset();
  TRY(reads_.check_not_dropped());
  for (const std::string& name : options_.read.classes) TRY(dataset->lateness_of_class(name));
  with_late_ = options_.with_late && !dataset->archive;
  if (!options_.cursor.empty()) {
    TRY(resume(*dataset));
  } else {
    if (!options_.follow) TRY(check_selects_any());
    const Instant from = options_.from ? *options_.from : TRY(stable());
    TRY(reads::check_span(from, options_.to.value_or(last_of_a_feed)));
    cursor_ = {dataset->life, selection_hash(options_), 0, from, {}, from};
    cursor_.losses = losses_hash(*dataset, cursor_);
  }
  if (options_.to) TRY(reads::check_instant(*options_.to));
  if (options_.to || !options_.follow)
    end_ = std::min(options_.to ? *options_.to : TRY(stable()), last_of_a_feed);
  return {};
}

// A selection that is misspelt is refused now. Later it may well have no sensor for a while.
Result<> ChangeFeed::Impl::check_selects_any() const {
  const Result<CatalogView> now = reader_.catalog_now(options_.read);
  const auto selects_at = [&](const std::optional<Instant>& at) {
    return at && reader_.catalog_at(*at, options_.read).has_value();
  };
  if (now || selects_at(options_.from) || selects_at(options_.to)) return {};
  return fail(now.error());
}

Result<> ChangeFeed::Impl::resume(const Dataset& dataset) {
  cursor_ = TRY(reads::parse_cursor(options_.cursor));
  if (cursor_.life != dataset.life) {
    return fail(ErrorCode::lost,
                "the cursor is of another dataset, or of '{}' before it was dropped or restored",
                dataset.name);
  }
  if (cursor_.selection != selection_hash(options_)) {
    return fail(ErrorCode::usage,
                "the cursor is of a feed with other sensors, tags, channels or classes, another "
                "partition, or another choice of late records");
  }
  return move_to(cursor_, dataset);
}

// A feed that does not need a forced group passes its span, and then knows of that loss.
Result<> ChangeFeed::Impl::move_to(FeedCursor cursor, const Dataset& dataset) {
  if (cursor_.losses != losses_hash(dataset, cursor_)) {
    return fail(
        ErrorCode::lost,
        "since the cursor was given, a forced recovery has given up instants before it, at {}",
        format_instant(cursor_.through));
  }
  cursor_ = cursor;
  cursor_.losses = losses_hash(dataset, cursor_);
  return {};
}

Result<std::optional<ChangeBatch>> ChangeFeed::Impl::next() {
  if (has_ended_) return std::nullopt;
  for (const Uptime due = steady_now() + empty_batch_every;;) {
    Result<Step> step = take_step();
    if (step && step->records.empty()) {
      TRY(move_to(step->cursor, *reads_.dataset()));
      if (!is_at_end() && steady_now() < due) continue;
    }
    Result<ChangeBatch> batch = step ? batch_of(std::move(*step)) : fail(step.error());
    if (batch || !options_.follow || !passes(batch.error())) return TRY(std::move(batch));
    std::this_thread::sleep_for(follow_every);
    ChangeBatch empty = TRY(batch_of({{}, cursor_, cursor_.through}));
    empty.stall = batch.error();
    return empty;
  }
}

Result<ChangeFeed::Impl::Step> ChangeFeed::Impl::take_step() {
  if (owes_late()) return read_late();
  Instant limit = end_;
  if (options_.follow && stable_ <= cursor_.through && !is_at_end()) {
    std::this_thread::sleep_for(found_stable_at_ + follow_every - steady_now());
    stable_ = TRY(stable());
    found_stable_at_ = steady_now();
  }
  // If nothing more is stable, it is the read that waits, and that says why it failed.
  if (options_.follow) limit = std::min(limit, std::max(stable_, cursor_.through + 1ms));
  if (limit <= cursor_.through) return Step{{}, cursor_, cursor_.through};
  // Instants may be further apart than a duration can be long.
  return read_final(limit - span_ > cursor_.through ? cursor_.through + span_ : limit);
}

Result<> ChangeFeed::Impl::read_range(Instant from, Instant to, const ReadOptions& options,
                                      const std::function<Result<>(const Records&)>& each) {
  RangeQuery query = TRY(reads_.cover(to, options)).range(from, to);
  query.is_of_a_feed = true;
  return reads_.read_range(std::move(query), options,
                           [&](const Records& page) { return reads_.show(page, options, each); });
}

Result<ChangeFeed::Impl::Step> ChangeFeed::Impl::read_final(Instant to) {
  const Instant from = cursor_.through;
  ReadOptions options = options_.read;
  options.allows_unmatched = true;
  Gathering found(cursor_.after, {});
  // The groups have then vouched for the catalogue, even if nothing matches.
  reads::ChoicePtr choice = TRY(reads_.choose(to, options));
  if (const Instant end = reads::end_of_labels(*reads_.dataset(), from, to); end < to)
    choice = TRY(reads_.choose(to = end, options));
  if (const auto [number, count] = options_.partition; count > 1) {
    options.sensors = choice->sensors;
    std::erase_if(*options.sensors, [&](SensorId id) { return raw(id) % count != number; });
  }
  const bool is_empty =
      options.sensors ? options.sensors->empty() : choice->sensors.empty() && choice->unmatched;
  if (!is_empty)
    TRY(found.end(read_range(from, to, options, std::bind_front(&Gathering::add, &found))));

  Step step{std::move(found.records), cursor_, to};
  // An earlier run's batch may have ended past this span.
  if (found.cut_at || (cursor_.after && cursor_.after->stamp.instant <= to))
    step.cursor.after = found.cut_at;
  step.cursor.through = found.cut_at ? found.cut_at->stamp.instant - 1ns : to;
  if (!with_late_) step.cursor.logged = step.cursor.through;
  const double share = static_cast<double>(step.records.size()) / batch_records_wanted;
  const auto fitting = (step.cursor.through - from) / std::max(share, 1.0 / span_growth_max);
  if (share > 1 || fitting > span_)
    span_ = std::chrono::round<Duration>(std::clamp<decltype(fitting)>(fitting, 1us, span_max));
  return step;
}

Result<ChangeFeed::Impl::Step> ChangeFeed::Impl::read_late() {
  if (reader_.dataset()->late_log_lost_through > cursor_.logged) {
    return fail(ErrorCode::lost, "the dataset was restored without some late records up to {}",
                format_instant(reader_.dataset()->late_log_lost_through));
  }
  ReadOptions options = options_.read;
  options.names_at = options.classes_at = options.revision = cursor_.through;
  options.logged_after = cursor_.logged;
  options.allows_unmatched = true;
  Gathering found(cursor_.late_after, options_.partition);
  TRY(found.end(reader_.rejected(beginning_of_time, last_of_a_feed, options,
                                 [&](const Records& page, auto) { return found.add(page); })));
  for (std::uint32_t& flags : found.records.flags) flags |= flag::late;
  Step step{std::move(found.records), cursor_, cursor_.through};
  step.cursor.late_after = found.cut_at;
  if (!found.cut_at) step.cursor.logged = cursor_.through;
  return step;
}

Result<ChangeBatch> ChangeFeed::Impl::batch_of(Step step) {
  std::vector<bool> has;
  for (const SensorId id : step.records.sensor) {
    if (raw(id) >= has.size()) has.resize(raw(id) + 1);
    has[raw(id)] = true;
  }
  CatalogView catalog{reads_.dataset()};
  for (std::uint32_t id = 0; id < has.size(); ++id) {
    if (has[id]) catalog.sensors.push_back(SensorId{id});
  }
  if (!has.empty()) {
    catalog.dataset =
        reads_.shown(TRY(reads_.dataset_with(catalog.sensors)), step.names_at, options_.read);
  }
  TRY(move_to(step.cursor, *reads_.dataset()));
  has_ended_ = is_at_end();
  return ChangeBatch{std::move(step.records), std::move(catalog), reads::format_cursor(cursor_),
                     cursor_.through};
}

Result<Partition> parse_partition(std::string_view text) {
  const std::size_t slash = text.find('/');
  Partition partition;
  if (slash == text.npos ||
      !absl::SimpleAtoi(std::string(text.substr(0, slash)), &partition.number) ||
      !absl::SimpleAtoi(std::string(text.substr(slash + 1)), &partition.count) ||
      partition.count == 0 || partition.number > partition.count)
    return fail(ErrorCode::usage, "a partition is K/N, such as 0/4 to 3/4");
  partition.number %= partition.count;
  return partition;
}

Result<std::unique_ptr<ChangeFeed>> ChangeFeed::open(Reader& reader, ChangeOptions options) {
  auto impl = std::make_unique<Impl>(reader, std::move(options));
  TRY(impl->open());
  return std::unique_ptr<ChangeFeed>(new ChangeFeed(std::move(impl)));
}

ChangeFeed::ChangeFeed(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
ChangeFeed::~ChangeFeed() = default;

Result<std::optional<ChangeBatch>> ChangeFeed::next() { return impl_->next(); }

}  // namespace freezeframe
