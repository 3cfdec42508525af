#include "write/line_writer.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <thread>
#include <unordered_map>
#include <unordered_set>

#include "base/fail.h"
#include "base/host.h"
#include "formats/recording.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"
#include "text/time_text.h"
#include "write/answer_printer.h"
#include "write/line_cutter.h"
#include "write/registration.h"

namespace freezeframe {
namespace {

constexpr std::size_t read_size = 256 << 10;

// Lines with no answer yet. Past it, input waits for as long as answers keep coming.
constexpr std::size_t unprinted_max = 1 << 17;

// P10. Lines that are timed this near the present would become late while they waited. So once one
// has come, input waits only when the places for answers take about as much as the gateway's
// buffer.
constexpr Duration present_within = std::chrono::hours(2);  // Past the longest `lateness`.
constexpr std::size_t bytes_per_answer = 128;

// Once a line has had no answer for this long, the cluster is given its patience to answer it.
constexpr int overdue_ms = 200;

// With a spool that is sooner, since in an outage the answer comes only from asking.
constexpr int spooled_overdue_ms = 50;

constexpr Duration retry_after = 100ms;

// At ten million a second, they last for two centuries.
constexpr std::uint64_t tickets_of_a_stream = std::uint64_t{1} << 56;

// P10. Input waits no longer for a cluster that is silent, since live lines may be behind it.
constexpr Duration silence_max = 100ms;

// How often a registration or a held value is looked at, while no input comes.
constexpr int busy_ms = 1;

// Keys given without a session rank above those that the gateway makes up, which saves look-ups.
constexpr std::uint32_t default_session = 1;

bool is_stopping(const Lines& lines) { return lines.should_stop && lines.should_stop(); }

// Whether the input is a stream that its sender still has open.
bool may_get_more(const Lines& lines) {
  struct stat facts {};
  if (is_stopping(lines) || fstat(lines.input, &facts) != 0) return false;
  pollfd ended{lines.input, POLLRDHUP, 0};
  return (S_ISFIFO(facts.st_mode) || S_ISSOCK(facts.st_mode) || isatty(lines.input) != 0) &&
         poll(&ended, 1, 0) == 0;
}

// A writer with a spool that gave up in an outage would end its sender too.
template <class Attempt>
std::invoke_result_t<Attempt> outlasting(const GatewayOptions& options, const Lines& lines,
                                         Attempt attempt) {
  for (;; std::this_thread::sleep_for(retry_after)) {
    auto result = attempt();
    if (result || options.spool.empty()) return result;
    const auto& [code, message] = result.error();
    const bool passes = code == ErrorCode::unavailable || code == ErrorCode::overloaded ||
                        code == ErrorCode::no_space;
    if (!passes || !may_get_more(lines)) return result;
    log_event(Level::warning, "write_waits", {{"why", message}});
  }
}

class LineWriter {
 public:
  LineWriter(SharedGateway& shared, const Lines& lines, std::uint64_t tickets,
             AnswerPrinter& printer)
      : shared_(shared),
        gateway_(shared.gateway()),
        given_(lines),
        dataset_(shared.options().dataset),
        overdue_ms_(shared.has_spool() ? spooled_overdue_ms : overdue_ms),
        live_unprinted_max_(
            std::max(unprinted_max, shared.options().buffer_bytes / bytes_per_answer)),
        printer_(printer),
        caller_(shared, tickets,
                [this](const CallersVerdicts& own) { printer_.answer(own, gateway_); }) {}

  Result<> read_all();

  // Waits until each record that has been appended is answered, by its verdict or as spooled.
  Result<> settle() { return settle(std::exchange(unsettled_, {})); }

  // The same, and ends the gateway. `read` is what `read_all` gave.
  Result<> finish(const Result<>& read);

 private:
  template <class Attempt>
  auto persist(Attempt attempt) const {
    return outlasting(shared_.options(), given_, attempt);
  }

  Result<> settle(const std::vector<std::uint64_t>& tickets);
  Result<bool> wait_for_input();
  Result<> wait_for_room();
  Result<> watch_answers();
  Result<std::string_view> read_some();
  void take_line(std::size_t number, std::optional<std::string_view> text);
  void take_point(std::string_view text, Duration precision);
  void take(InputLine line);
  void hold(InputLine line);
  bool has_one_due() const { return !early_.empty() && early_.begin()->first <= steady_now(); }
  void refuse_line(const std::string& why) { printer_.refuse(printer_.expect(line_number_), why); }
  Result<> advance();
  Result<> append_all();
  bool has_registered() const;
  bool has_slot() const { return !shared_.options().slot.empty(); }
  Result<> check_not_stopped() const;
  Result<> end_registration();
  Result<> take_on_sensors();
  std::vector<InputLine> take_ready_lines();
  Result<> append(const std::vector<InputLine>& lines);
  Result<Offer> offer_of(const InputLine& line, const Dataset& dataset);

  SharedGateway& shared_;
  Gateway& gateway_;
  const Lines& given_;
  std::string dataset_;
  int overdue_ms_;
  std::size_t live_unprinted_max_;
  bool is_live_ = false;
  Duration max_skew_{};  // As of the last read.
  std::size_t wait_at_ = unprinted_max;
  std::optional<std::uint64_t> stalled_at_;  // So many answers were out when they stopped coming.
  AnswerPrinter& printer_;
  SharedGateway::Caller caller_;
  // With a spool: the tickets of appended records that may still lack answers.
  std::vector<std::uint64_t> unsettled_;
  std::string chunk_ = std::string(read_size, '\0');
  LineCutter cutter_{given_.precision.has_value(), std::bind_front(&LineWriter::take_line, this)};
  std::multimap<Uptime, InputLine> early_;  // By when each is due.
  std::size_t line_number_ = 0;
  std::vector<InputLine> lines_;  // Not yet appended.
  // Those that wait for a registration, which may last as long as an outage, and their sensors.
  std::vector<InputLine> held_;
  std::unordered_set<std::string> held_names_;
  std::unordered_map<std::string, SensorId> taken_on_;
  Bytes values_;
  Uptime next_watch_ = long_ago;
  std::uint64_t expected_at_watch_ = 0;

  // P10. Whatever waits for the cluster has a thread of its own, since a line that came meanwhile
  // would be left unread while the seal passed its time.
  std::future<Result<>> flushing_;
  std::future<Result<Registration>> registering_;
};

Result<> LineWriter::read_all() {
  for (bool ended = false; !ended;) {
    // What its sender has put in the pipe by now is still taken.
    const bool stops = is_stopping(given_);
    const Uptime ready_since = steady_now();
    const bool has_input = TRY(wait_for_input());
    const Duration waited = steady_now() - ready_since;
    if (has_input) {
      const std::string_view bytes = TRY(read_some());
      ended = bytes.empty();
      max_skew_ = gateway_.catalog()->find(dataset_)->max_skew;
      // That wait was for the quote that was open then, which these bytes may close.
      const std::optional<std::size_t> open = cutter_.unfinished();
      ended ? cutter_.end() : cutter_.add(bytes);
      if (cutter_.unfinished() == open) cutter_.waited(waited);
    } else {
      cutter_.waited(waited);
    }
    while (stops && cutter_.awaits_a_quote()) cutter_.waited(LineCutter::quote_awaited);
    if (stops && cutter_.unfinished()) {
      line_number_ = *cutter_.unfinished();
      refuse_line("it had not ended when the writer was stopped");
    }
    ended = ended || stops;
    TRY(advance());
    TRY(wait_for_room());
  }
  TRY(append_all());
  return flushing_.valid() ? flushing_.get() : Result<>{};
}

Result<> LineWriter::settle(const std::vector<std::uint64_t>& tickets) {
  TRY(persist([this] { return caller_.settle(); }));
  printer_.answer_spooled(tickets);
  return {};
}

// With a spool, `Gateway::finish` waits only a second. So a cluster that is making progress is
// first given what is left, or the end of a long input would have to wait for another run.
Result<> LineWriter::finish(const Result<>& read) {
  if (!shared_.has_spool() && !read && gateway_.status().pending > 0) return {};
  if (shared_.has_spool() && read && !is_stopping(given_)) std::ignore = gateway_.flush();
  TRY(gateway_.finish());
  printer_.answer_spooled(unsettled_);
  return {};
}

Result<> LineWriter::wait_for_room() {
  const std::size_t unprinted = printer_.unprinted();
  if (unprinted < unprinted_max) return {};
  if (unprinted >= live_unprinted_max_ || gateway_.catalog()->find(dataset_)->archive) {
    TRY(append_all());
    TRY(settle());
    printer_.drain();
    wait_at_ = unprinted_max;
  } else if (!is_live_ && unprinted >= wait_at_ && printer_.expected() - unprinted != stalled_at_) {
    if (!printer_.drain_to(unprinted - std::min(unprinted, 2 * unprinted_max), silence_max))
      stalled_at_ = printer_.expected() - printer_.unprinted();
    wait_at_ = printer_.unprinted() + unprinted_max;
  }
  return {};
}

// False if there is other work first, or it is to stop.
Result<bool> LineWriter::wait_for_input() {
  pollfd waiting{given_.input, POLLIN, 0};
  while (!has_registered() && !has_one_due() && !is_stopping(given_)) {
    TRY(watch_answers());
    const bool looks_again =
        printer_.unprinted() > 0 || flushing_.valid() || given_.should_stop || has_slot();
    const int idle_ms = looks_again || cutter_.awaits_a_quote() ? overdue_ms_ : -1;
    const bool is_busy = registering_.valid() || !early_.empty();
    if (poll(&waiting, 1, is_busy ? busy_ms : idle_ms) > 0) return true;
    if (cutter_.awaits_a_quote()) break;
  }
  return is_stopping(given_) && poll(&waiting, 1, 0) > 0;
}

// Fails once the cluster has made no progress for its patience, whether or not lines keep coming.
Result<> LineWriter::watch_answers() {
  if (flushing_.valid() && flushing_.wait_for(0s) == std::future_status::ready) {
    TRY(flushing_.get());
  }
  const Uptime now = steady_now();
  if (flushing_.valid() || now < next_watch_) return {};
  next_watch_ = now + std::chrono::milliseconds(overdue_ms_);
  if (has_slot()) TRY(check_not_stopped());  // Another run may have taken it.
  const std::uint64_t printed = printer_.expected() - printer_.unprinted();
  std::erase_if(unsettled_, [&](std::uint64_t ticket) { return ticket < printed; });
  if (printed < std::exchange(expected_at_watch_, printer_.expected())) {
    flushing_ =
        in_background([this, tickets = std::exchange(unsettled_, {})] { return settle(tickets); });
  }
  return {};
}

Result<std::string_view> LineWriter::read_some() {
  ssize_t count = 0;
  do {
    count = read(given_.input, chunk_.data(), chunk_.size());
  } while (count < 0 && errno == EINTR);
  if (count < 0) return fail(ErrorCode::failed, "cannot read the input: {}", std::strerror(errno));
  return std::string_view(chunk_).substr(0, static_cast<std::size_t>(count));
}

void LineWriter::take_line(std::size_t number, std::optional<std::string_view> text) {
  line_number_ = number;
  if (!text)
    return refuse_line(fmt::format("it is longer than {} MiB", LineCutter::line_size_max >> 20U));
  if (given_.precision) return take_point(*text, *given_.precision);
  if (text->find_first_not_of(" \t\r") == std::string_view::npos) return;
  Result<JsonRecord> record = parse_json_record(*text);
  if (!record) return refuse_line(record.error().message);
  take({printer_.expect(line_number_), std::move(*record)});
}

void LineWriter::take_point(std::string_view text, Duration precision) {
  Bytes bytes;
  PointParser parser(text, precision, bytes);
  if (!parser.find_point()) return;
  Point point;
  if (const char* mistake = parser.read(point)) return refuse_line(mistake);
  Result<Series> parsed = parse_series(point.series);
  if (!parsed) return refuse_line(parsed.error().message);
  const auto series = std::make_shared<const Series>(std::move(*parsed));
  const EarlyTimes early(wall_now(), max_skew_);
  for (const Point::Value& value : point.values) {
    const std::uint64_t ticket = printer_.expect(line_number_, &value == &point.values.back());
    if (value.refusal != nullptr) {
      printer_.refuse(ticket, value.refusal);
      continue;
    }
    const ByteSpan own = ByteSpan(bytes).subspan(value.offset, value.field.size);
    InputLine line{ticket,
                   {.sensor = series->sensor_name(value.key),
                    .time = point.time,
                    .session = 0,
                    .seq = point.time ? std::optional(seq_at(*point.time)) : std::nullopt},
                   FieldValue{series, value.field, {own.begin(), own.end()}}};
    if (point.time && early.has(*point.time)) {
      early_.emplace(steady_now() + early.wait_for(*point.time), std::move(line));
    } else {
      take(std::move(line));
    }
  }
}

void LineWriter::take(InputLine line) {
  if (!is_live_ && line.record.time) is_live_ = *line.record.time > wall_now() - present_within;
  if (!held_names_.empty() && held_names_.contains(line.record.sensor))
    return hold(std::move(line));
  lines_.push_back(std::move(line));
}

void LineWriter::hold(InputLine line) {
  if (!line.held_since) line.held_since = steady_now();
  held_names_.insert(line.record.sensor);
  held_.push_back(std::move(line));
}

Result<> LineWriter::advance() {
  while (has_one_due()) take(std::move(early_.extract(early_.begin()).mapped()));
  if (has_registered()) TRY(end_registration());
  TRY(take_on_sensors());
  return append(take_ready_lines());
}

Result<> LineWriter::append_all() {
  while (registering_.valid() || !early_.empty()) {
    if (early_.empty()) {
      registering_.wait();
    } else {
      std::this_thread::sleep_for(1ms);
    }
    TRY(advance());
  }
  return {};
}

Result<> LineWriter::check_not_stopped() const {
  const GatewayStatus status = gateway_.status();
  return status.stopped && status.trouble ? fail(*status.trouble) : Result<>();
}

bool LineWriter::has_registered() const {
  return registering_.valid() && registering_.wait_for(0s) == std::future_status::ready;
}

Result<> LineWriter::end_registration() {
  Registration done = TRY(registering_.get());
  taken_on_.merge(done.taken_on);
  std::ranges::move(lines_, std::back_inserter(held_));
  lines_ = std::exchange(held_, {});
  held_names_.clear();
  std::erase_if(lines_, [&](const InputLine& line) {
    const auto why = done.refused.find(line.ticket);
    if (why != done.refused.end()) printer_.refuse(line.ticket, why->second);
    return why != done.refused.end();
  });
  return {};
}

// All the new sensors among the lines are registered together, once no others are being.
Result<> LineWriter::take_on_sensors() {
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset& dataset = *catalog->find(dataset_);
  std::vector<SensorId> known;
  std::vector<InputLine> of_new_sensors;
  for (const InputLine& line : lines_) {
    const std::string& name = line.record.sensor;
    const Sensor* sensor = dataset.find(name);
    if (const auto taken = taken_on_.find(name); taken != taken_on_.end()) {
      // A name goes on meaning a sensor that was renamed, until another sensor has it.
      if (sensor == nullptr || sensor->id == taken->second) continue;
      taken_on_.erase(taken);
    }
    if (sensor != nullptr && !sensor->retired) {
      known.push_back(sensor->id);
      taken_on_.emplace(name, sensor->id);
    } else if (!registering_.valid()) {
      of_new_sensors.push_back(line);
    }
  }
  if (!known.empty()) TRY(gateway_.adopt(known));
  if (of_new_sensors.empty()) return {};
  TRY(check_not_stopped());
  registering_ = in_background([this, lines = std::move(of_new_sensors)] {
    return persist(
        [&] { return register_sensors(gateway_, dataset_, given_.sensor_class, lines); });
  });
  return {};
}

// A line waits for no other sensor's registration, in which it could become late.
std::vector<InputLine> LineWriter::take_ready_lines() {
  if (!registering_.valid()) return std::exchange(lines_, {});
  std::vector<InputLine> ready;
  for (InputLine& line : std::exchange(lines_, {})) {
    if (taken_on_.contains(line.record.sensor)) {
      ready.push_back(std::move(line));
    } else {
      hold(std::move(line));
    }
  }
  return ready;
}

// Its values are appended to `values_`, and its span has only their size.
Result<Offer> LineWriter::offer_of(const InputLine& line, const Dataset& dataset) {
  const JsonRecord& record = line.record;
  const SensorId id = taken_on_.at(record.sensor);
  const SensorTime time{record.time.value_or(Instant{}).time_since_epoch()};
  if ((record.flags & flag::leap_second) != 0 &&
      !formats::may_follow_leap_second(formats::stamp_for(time, record.flags).time_since_epoch())) {
    return fail(ErrorCode::invalid,
                "it is flagged leap_second, but its time is not at a month's end");
  }
  const std::size_t start = values_.size();
  const Result<> packed = line.pack(dataset.find(id)->schema->channels, values_);
  if (!packed) {
    values_.resize(start);
    return fail(packed.error());
  }
  return Offer{record.seq ? Key{id, record.session.value_or(default_session), *record.seq}
                          : gateway_.next_key(id),
               time,
               record.flags | (record.time ? 0 : flag::untimed),
               ByteSpan(values_).subspan(start),
               record.causes,
               line.ticket,
               line.held_since && !record.time && shared_.has_spool()
                   ? steady_now() - *line.held_since
                   : 0ns};
}

Result<> LineWriter::append(const std::vector<InputLine>& lines) {
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset& dataset = *catalog->find(dataset_);
  std::vector<Offer> offers;
  values_.clear();
  for (const InputLine& line : lines) {
    if (const Result<Offer> offer = offer_of(line, dataset)) {
      offers.push_back(*offer);
    } else {
      printer_.refuse(line.ticket, offer.error().message);
    }
  }
  std::size_t start = 0;
  for (Offer& offer : offers) {
    offer.values = ByteSpan(values_).subspan(start, offer.values.size());
    start += offer.values.size();
    offer.stamp_offset = formats::stamp_for(offer.time, offer.flags) - as_instant(offer.time);
  }
  const std::size_t unsettled_before = unsettled_.size();
  if (shared_.has_spool())
    std::ranges::transform(offers, std::back_inserter(unsettled_), &Offer::ticket);
  Result<> appended = persist([&] { return caller_.append(offers); });
  if (!appended) unsettled_.resize(unsettled_before);
  return appended;
}

// `end` is given the writer once it has read the input, and what came of that.
Result<> answer_lines(SharedGateway& shared, const Lines& lines, std::uint64_t tickets,
                      const std::function<Result<>(LineWriter&, const Result<>&)>& end) {
  AnswerPrinter printer(lines.output);
  Result<> written;
  {
    LineWriter writer(shared, lines, tickets, printer);
    written = writer.read_all();
    if (Result<> ended = end(writer, written); written) written = std::move(ended);
  }
  printer.close();
  if (const auto line = printer.first_unanswered_line(); line && !written) {
    written.error().message += fmt::format(
        ". Line {} and those after it have no answer, and may or may not be saved", *line);
  }
  if (!written || printer.rejected() == 0) return written;
  return fail(ErrorCode::rejected, "{} of {} records were not saved; their answers say why",
              printer.rejected(), printer.expected());
}

}  // namespace

Result<> write_lines(const std::string& cluster_file, const GatewayOptions& options,
                     const Lines& lines) {
  const std::unique_ptr<SharedGateway> own =
      TRY(outlasting(options, lines, [&] { return SharedGateway::open(cluster_file, options); }));
  return answer_lines(*own, lines, tickets_of_a_stream, &LineWriter::finish);
}

Result<> write_lines(SharedGateway& shared, const Lines& lines, std::size_t size) {
  return answer_lines(shared, lines, size + 1, [](LineWriter& writer, const Result<>& read) {
    return read ? writer.settle() : Result<>();
  });
}

}  // namespace freezeframe
