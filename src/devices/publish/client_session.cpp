#include "devices/publish/client_session.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/version.h"
#include "devices/publish/timing.h"
#include "reader/choice.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {

ClientSession::ClientSession(Selector& selector, Descriptor socket, std::string name,
                             std::optional<Instant> from)
    : selector_(selector),
      reader_(selector.reader()),
      publication_(selector.publication()),
      socket_(std::move(socket)),
      name_(std::move(name)),
      sent_through_(from),
      acknowledged_through_(from) {}

std::optional<Instant> ClientSession::run(std::stop_token stop) {
  stop_ = std::move(stop);
  log_event(Level::info, "client_connected", {{"client", name_}});
  const Result<> served = serve();
  note_acknowledged();
  // Frames that are given to the next connection must not also arrive by this one.
  const linger discard{.l_onoff = publication_.resume && stop_.stop_requested() ? 1 : 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  socket_ = {};
  const bool left = served || served.error().code == ErrorCode::failed;
  log_event(left ? Level::info : Level::error, "client_left",
            {{"client", name_},
             {"why", served ? "" : served.error().message},
             {"resume_from", acknowledged_through_ ? format_instant(*acknowledged_through_) : ""}});
  // Otherwise the host could never be served again.
  if (reads::is_gone(served)) return std::nullopt;
  return acknowledged_through_;
}

Result<> ClientSession::serve() {
  selection_ = TRY(selector_.select_now(sent_through_));
  for (const Error& cause : selection_.left_out)
    log_event(Level::error, "sensor_left_out", {{"client", name_}, {"why", cause.message}});
  while (!stop_.stop_requested()) {
    TRY(read_commands());
    if (ended_) {
      // Closing with a command unread would reset the connection, and discard the last frames.
      note_acknowledged();
      if (unacknowledged_.empty()) return {};
      if ((wait_for(0) & (POLLERR | POLLHUP)) != 0) return {};
    } else if (reports_) {
      TRY(send_next());
    } else if (hearing_) {
      wait_for(POLLIN);
    } else {
      return {};
    }
  }
  return {};
}

Result<> ClientSession::read_commands() {
  std::array<std::uint8_t, 1024> buffer{};
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return errno == EAGAIN ? Result<>() : fail_errno("read", "from it");
  hearing_ = size > 0;
  commands_.feed(ByteSpan(buffer).first(size));
  while (const auto frame = commands_.next()) {
    if (frame->kind != c37::FrameKind::command || frame->body.size() < 2) continue;
    TRY(obey(c37::CommandCode{c37::load_big<std::uint16_t>(frame->body.data())}));
  }
  return {};
}

Result<> ClientSession::obey(c37::CommandCode code) {
  using enum c37::CommandCode;
  PictureFrames& frames = selection_.frames;
  Bytes answer;
  if (code == start && !reports_) {
    const bool archive = reader_.dataset()->archive;
    const bool goes_on = publication_.from || publication_.resume || archive;
    if (!archive && (!goes_on || !sent_through_)) sent_through_ = wall_now();
    if (!acknowledged_through_) acknowledged_through_ = sent_through_;
    TRY(subscribe());
  } else if (code == stop) {
    reports_.reset();
  } else if (code == header) {
    frames.append_header(
        answer,
        fmt::format("freezeframe {}, dataset {}", release_version(), reader_.dataset()->name),
        wall_now());
  } else if (code == config3) {
    TRY(frames.append_config(answer, c37::FrameKind::config3, wall_now()));
  } else if (code == config1 || code == config2) {
    TRY(frames.append_config(
        answer, code == config1 ? c37::FrameKind::config1 : c37::FrameKind::config2, wall_now()));
  }
  return send(answer);
}

Result<> ClientSession::subscribe() {
  const ReadOptions options = selector_.options_for(selection_.frames.sensors());
  reports_ = TRY(ReportStream::open(reader_, {publication_.rate, sent_through_, options}));
  return {};
}

// A sensor is registered before its first record is stable, so the directory knows of it by now.
bool ClientSession::fetch_successors(const TimedPicture& report) {
  const Uptime began = steady_now();
  if (labels_->archive || began < fetch_at_ ||
      !selection_.frames.may_lack_a_successor(report, *labels_))
    return false;
  const bool has_grown = reader_.fetch_dataset()->sensors.size() > selection_.sensors_seen;
  if (steady_now() - began > timing::prompt_fetch_max) fetch_at_ = began + timing::slow_fetch_pause;
  if (!has_grown) return false;
  const auto now = reader_.catalog_now({.channels = publication_.options.channels});
  return now && selector_.add_successors(selection_, *now->dataset);
}

// A first frame's DFREQ may need the record before it, or at an archive's start the one after it.
// If this fails, that frame says that a value is missing.
void ClientSession::look_around(Instant time) {
  PictureFrames& frames = selection_.frames;
  const auto note = [&](const Records& records) -> Result<> {
    frames.note_frequencies(records);
    return {};
  };
  const auto period =
      std::chrono::ceil<Duration>(std::chrono::duration<double>(1 / publication_.rate));
  if (const auto ids = frames.sensors_without_rocof(); !ids.empty()) {
    if (const auto before =
            reader_.at(time - period + timing::same_report, selector_.options_for(ids)))
      frames.note_frequencies(*before->records);
  }
  if (const auto ids = frames.sensors_without_rocof();
      !ids.empty() && reader_.dataset()->archive && !sent_through_)
    std::ignore = reader_.range(time - period, time + timing::rocof_span_max,
                                selector_.options_for(ids), note);
}

Result<> ClientSession::send_next() {
  bool interrupted = false;
  const auto next = reports_->next([&](const std::optional<Error>& stall) -> Result<> {
    if (stall && !std::exchange(stalled_, true))
      log_event(Level::warning, "waiting", {{"client", name_}, {"why", stall->message}});
    interrupted = stop_.stop_requested() || (hearing_ && wait_for(POLLIN, 0s) != 0);
    return interrupted ? fail(ErrorCode::unstable, "interrupted") : Result<>();
  });
  if (!next) return interrupted ? Result<>() : fail(next.error());
  stalled_ = false;
  const std::optional<TimedPicture>& report = *next;
  if (!report || report->time > publication_.to.value_or(end_of_time)) {
    ended_ = true;
    return {};
  }
  const ReadOptions& options = publication_.options;
  const auto labels = reader_.dataset_of(report->picture, options);
  if (labels) labels_ = *labels;
  if (!labels_) labels_ = TRY(reader_.catalog_now({.channels = options.channels})).dataset;
  // This picture lacks them, so it is read again.
  if (selector_.add_successors(selection_, *labels_) || fetch_successors(*report))
    return subscribe();
  PictureFrames::Exact exact{selection_.frames.sensors_ahead(*report, *labels_)};
  if (!exact.sensors.empty()) {
    const Result<Picture> then =
        reader_.at(report->time + timing::same_instant, selector_.options_for(exact.sensors));
    if (!then) return is_stall(then.error()) ? subscribe() : fail(then.error());
    exact.records = then->records;
  }
  if (!std::exchange(has_looked_around_, true)) look_around(report->time);
  Bytes frame;
  TRY(selection_.frames.append_report(frame, *report, exact, *labels_, *reader_.dataset(),
                                      wall_now()));
  unacknowledged_.emplace_back(bytes_sent_ + frame.size(), report->time);
  TRY(send(frame));
  sent_through_ = report->time;
  note_acknowledged();
  return {};
}

Result<> ClientSession::send(ByteSpan bytes) {
  while (!bytes.empty() && !stop_.stop_requested()) {
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return fail_errno("send", "to it");
    if (sent < 0) {
      wait_for(POLLOUT);
    } else {
      bytes = bytes.subspan(sent);
      bytes_sent_ += sent;
    }
  }
  return {};
}

short ClientSession::wait_for(short events, std::optional<Duration> wait) const {
  pollfd watched{socket_.get(), events};
  ::poll(&watched, 1, static_cast<int>(wait.value_or(timing::attention_period) / 1ms));
  return watched.revents;
}

void ClientSession::note_acknowledged() {
  int in_flight = 0;
  if (::ioctl(socket_.get(), SIOCOUTQ, &in_flight) != 0) return;
  for (; !unacknowledged_.empty() && unacknowledged_.front().first + in_flight <= bytes_sent_;
       unacknowledged_.pop_front()) {
    acknowledged_through_ = unacknowledged_.front().second;
  }
}

}  // namespace freezeframe::devices
