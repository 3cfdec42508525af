// Keeps one C37.118 device talking: finds it, connects, asks for its configuration, starts its
// data, and does so again whenever that is needed.
#pragma once

#include <queue>
#include <set>

#include "devices/absence.h"
#include "devices/arrival_clock.h"
#include "devices/datagrams.h"
#include "devices/packet_stamps.h"
#include "devices/places.h"
#include "devices/tcp_arrivals.h"
#include "formats/c37/stream.h"
#include "runtime/poller.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

class Link;

// What all links share.
struct LinkHost {
  std::unique_ptr<runtime::Poller> poller;
  ArrivalClock clock;
  Instant swept = beginning_of_time;   // Every link that was readable by then has been read.
  Instant undated_from = end_of_time;  // A link of this sweep keeps frames that came after this.
  Uptime sweep_began;                  // Of the one that is under way.
  Uptime hurried_at = long_ago;
  bool is_paired = false;         // Another gateway hears the same devices.
  std::vector<Link*> readable;    // A link adds itself, and its `read` is then to be called.
  std::set<const Link*> holding;  // Those whose frames may hold the seal: see `Link::expect`.

  // Links that are not watched meanwhile, with when each is to be `wake`d.
  using Rest = std::pair<Uptime, Link*>;
  std::priority_queue<Rest, std::vector<Rest>, std::greater<>> resting;

  Bytes buffer = Bytes(1 << 16);
};

// Frames that did not reach the listener.
struct LinkLosses {
  std::uint64_t damaged = 0;
  std::uint64_t undescribed = 0;  // No configuration came for them.
  std::uint64_t foreign = 0;      // From another host, or of another stream.
  std::uint64_t kernel = 0;       // Datagrams for which the socket had no room.
};

class Link {
 public:
  // Whose frames it takes, and the last configuration that is known of them.
  struct Sender {
    std::string host;  // Empty if the settings name it.
    std::optional<std::uint16_t> stream;
    c37::ConfigPtr config;
    bool lacks_config3 = false;  // It was asked for one, and gave none that could be used.

    bool sends_as(const Sender& other) const;
    bool operator==(const Sender& other) const {
      return sends_as(other) && lacks_config3 == other.lacks_config3;
    }
  };

  // The arguments must outlive it. Nothing happens until the first `tick`.
  Link(const DeviceSettings& settings, LinkHost& host, c37::StreamDecoder::Listener& listener);
  ~Link();

  // Call every few milliseconds, once all that has arrived has been read: after a pause of this
  // process, frames that are waiting must not be taken for silence.
  void tick(Uptime now);

  void read();

  // For the listener: how long its frames may take, and how long they do, with room to spare.
  // Frames that await a configuration hold the seal only if they have a sensor to go to.
  void expect(Duration lateness, Duration path, bool has_sensors) {
    lateness_ = lateness;
    path_ = path;
    has_sensors_ = has_sensors;
  }

  // When the first frame came that awaits the answer to a request, if that answer is still to be
  // expected. Otherwise `end_of_time`.
  Instant awaiting_answer_from() const;

  // For the listener. After this read, frames may gather in its TCP socket for `span`, if that
  // ends before `limit`.
  void allow_rest(Duration span, Instant limit) {
    rest_allowed_ = span;
    rest_limit_ = limit;
  }
  // For the listener. If its frames come by TCP, they are not to gather at the gateway's pleasure.
  void hurry() {
    if (!udp_) host_.hurried_at = host_.sweep_began;
  }
  // For the listener. A device that is announcing a change may answer with the configuration that
  // is to come, so it is not asked until the announcement ends.
  void note_announcement(bool is_under_way) { is_announcing_ = is_under_way; }
  // For the listener. A configuration that came then may have been made as early as the oldest
  // request that has had no answer.
  Instant asked_before(Instant arrival);
  bool awaits_an_answer() const { return !rechecked_at_.empty(); }
  bool rested() const { return resting_; }
  void wake();

  // Whether it is asked for its configuration as it runs, and is not known to ignore that.
  bool is_rechecked() const {
    return settings_.address && settings_.asks_every > 0s && decoder_->can_be_checked();
  }

  // From one such request to the next, or from one configuration that comes unasked.
  Duration recheck_period() const;

  // Asks for its configuration now. False if no answer is to be expected.
  bool recheck_now();

  // Lets go of the device. It must then get no `tick`, until it is opened again.
  void close();
  void reopen();

  // Before the first tick: holds again the frames of an earlier run, which had to leave out so many
  // more. They are left out too if another sender is heard.
  void resume(Sender former, const std::deque<c37::HeldFrames::Held>& frames,
              std::uint64_t left_out);

  // Gives `listener` the frames of a run that has ended since, if the device is still as that run
  // knew it, and counts the others. False, with nothing done, until the device has said how it is.
  bool read_left(const Sender& former, const std::deque<c37::HeldFrames::Held>& frames,
                 c37::StreamDecoder::Listener& listener);

  // An earlier run found that only a CFG-3 has its scales.
  void need_config3();

  // The CFG-2 that its CFG-3 stands in for, if it has given both.
  c37::ConfigPtr retold_config() const { return decoder_->retold(); }

  // Whether frames wait to see if it has a CFG-3, which will soon be known.
  bool is_learning_of_config3() const {
    return decoder_->deferred() && may_give_config3() && !decoder_->needs_config3() &&
           !puts_off_start();
  }

  bool last_run_had_config3() const { return last_run_had_config3_; }

  // Whether it has hung up so often at a request for a CFG-3 that it is asked no more.
  bool refuses_config3() const;

  // Why no data is coming, with the remedy. Empty while it is, and at first.
  const std::string& trouble() const { return trouble_; }

  std::optional<std::uint16_t> stream() const { return stream_; }
  LinkLosses losses() const;

  Sender last_sender() const;
  bool has_config() const { return decoder_->config() != nullptr; }
  bool has_same_config(const Sender& sender) const {
    return decoder_->last_config() == sender.config && lacks_config3_ == sender.lacks_config3;
  }

  // As the decoder's, of the frames that wait for a configuration.
  std::size_t frames_held() const { return decoder_->held(); }
  std::uint64_t frames_released() const { return earlier_frames_ + decoder_->released(); }
  std::deque<c37::HeldFrames::Held> held_from(std::uint64_t number) const {
    return decoder_->held_from(number - std::min(number, earlier_frames_));
  }
  Instant held_arrival(std::uint64_t number) const {
    return decoder_->held_arrival(number - std::min(number, earlier_frames_));
  }

  bool buffer_capped() const { return buffer_capped_; }

  // Where the settings name no host, only the first that is heard counts. Otherwise it is empty.
  const std::string& sender() const { return sender_; }
  const std::set<std::string>& refused_senders() const { return refused_senders_; }

  // Hears only this host, and counts as foreign all that the former sender sent.
  void change_sender(const std::string& host, std::uint64_t frames_given);

  // Is told when the last run's host turns out to send too, and should call `change_sender`.
  std::function<void(const std::string& host)> on_former_host;

  // These must be set too. They are told when frames begin to wait for a configuration, and when a
  // connection ends; and asked, until it agrees, before a new connection's data is started.
  std::function<void()> on_frames_held;
  std::function<void(Absence::Break)> on_break;
  std::function<bool()> may_start;
  std::function<bool()> is_away;

  // Whether its data comes by TCP; and whether it does, and there is no connection.
  bool is_a_stream() const { return settings_.address && !settings_.udp && !settings_.listen; }
  bool is_disconnected() const { return is_a_stream() && !connected_; }

 private:
  std::unique_ptr<c37::StreamDecoder> make_decoder();
  void replace_decoder();
  bool has_config3() const {
    return has_config() && decoder_->config()->kind == c37::FrameKind::config3;
  }
  bool may_ask_for_config3() const;
  bool may_give_config3() const;
  void ask_for_config3(Uptime now);
  bool puts_off_start() const;
  Duration config3_wait() const;
  void await_config3(Uptime now);
  void note_lack_of_config3(const std::string& why);
  void take_config(const c37::Frame& frame, Instant arrival);
  bool find_places(Uptime now);
  Result<> open_udp(const Places& places);
  void dial(Uptime now);
  void on_connected();
  void on_readable();
  void rest_or_watch();
  bool is_idle() const;
  void hang_up(std::string why, Absence::Break kind = Absence::Break::lost);
  void close_tcp();
  void close_udp();
  void close_sockets();
  bool read_tcp();
  bool read(const Descriptor& socket, c37::FrameCutter& cutter, Instant not_before);
  bool is_own(const c37::Frame& frame, const SocketAddress& from);
  void look_out_for_former_host(const SocketAddress& from);
  void take(const c37::Frame& frame, Instant arrival);
  bool is_from_sender(const SocketAddress& from) const;
  void ask_for_config(bool checks);
  void ask(Uptime now);
  void ask_until_described(Uptime now, bool silent);
  bool is_ready_to_start(Uptime now);
  void start();
  void note_unanswered(Uptime now);
  Duration patience() const;
  void recheck_config(Uptime now);
  void send_recheck(Uptime now);
  void note_break(Uptime since);
  void send(c37::CommandCode code);
  void count_kernel_drops();
  std::string explain_silence() const;
  void report(std::string trouble);

  const DeviceSettings& settings_;
  LinkHost& host_;
  c37::StreamDecoder::Listener& listener_;

  std::optional<Places> places_;
  std::future<Result<Places>> looking_up_;
  std::size_t look_ups_ = 0;
  Uptime look_up_at_ = long_ago;

  Descriptor tcp_;
  Descriptor udp_;
  bool connected_ = false;
  bool listed_ = false;  // Among the readable.
  bool resting_ = false;
  bool awaits_waking_ = false;
  Duration rest_allowed_{};
  Instant rest_limit_;
  bool drained_ = true;
  Instant drained_at_ = beginning_of_time;
  PacketStamps stamps_;
  bool buffer_capped_ = false;
  std::uint32_t socket_drops_ = 0;
  Uptime count_drops_at_ = long_ago;

  c37::FrameCutter segments_;
  TcpArrivals arrivals_{[this](const c37::Frame& frame, Instant came) { take(frame, came); }};
  c37::FrameCutter datagrams_;
  std::unique_ptr<c37::StreamDecoder> decoder_;
  std::uint64_t earlier_frames_ = 0;  // That former decoders took.
  std::optional<Sender> former_;      // An earlier run's, until a frame comes.
  std::optional<Sender> displaced_;   // The same, if that came from another host;
  Uptime displaced_until_;            // but only for a while.
  std::optional<std::uint16_t> stream_;
  std::string sender_;
  SocketAddress last_from_;  // An address that is known to be the sender's.
  std::set<std::string> refused_senders_;
  c37::ConfigPtr deferred_;  // The decoder's, at the last tick.
  Uptime deferred_since_;
  // How far it has got with a device that no run has heard: it is asked for its CFG-3 before its
  // data is started, and once more after.
  enum class Meeting { before_start, after_start, over };
  Meeting meeting_ = Meeting::before_start;
  bool had_config3_ = false;  // In an earlier run.
  bool last_run_had_config3_ = false;
  bool lacks_config3_ = false;
  int config3_hang_ups_ = 0;          // In a row.
  Uptime config3_due_at_ = long_ago;  // The answer to the last request, until it comes.
  Uptime ask_config3_at_ = long_ago;  // While a CFG-2 is deferred.
  bool checked_deferred_ = false;
  bool asked_config3_blindly_ =
      false;                          // On this connection, with no CFG-2 to show that it listens.
  bool asks_config3_blindly_ = true;  // Not on the next one, in case that made it hang up.
  LinkLosses losses_;

  // The requests for the configuration of a device that gives no sign of a change.
  Uptime recheck_from_;               // The last, or when its data last began.
  std::deque<Instant> rechecked_at_;  // Each, until a configuration comes for it.
  std::uint64_t rechecks_ = 0;
  Uptime disturbable_until_ = long_ago;  // After the last, unless it has broken off since.
  int disturbances_ = 0;                 // In a row.
  bool was_disturbed_ = false;           // Ever.
  bool is_announcing_ = false;

  bool heard_ = false;  // Data has come since the last tick.
  int check_requests_ = 0;
  bool asked_ = false;  // For the configuration, which has not come yet.
  int unanswered_ = 0;  // Such requests in a row.
  bool started_ = false;
  bool answers_when_stopped_ = false;
  Uptime started_blindly_at_ = long_ago;
  Uptime patient_from_ = long_ago;  // A silence before then is of the gateway's making.
  Duration lateness_{};
  Duration path_{};
  bool has_sensors_ = false;
  Uptime quiet_since_;
  Uptime usable_at_;  // When data last came that had a configuration.
  Uptime connected_at_;
  Uptime dial_at_ = long_ago;
  Uptime ask_at_ = long_ago;
  Duration redial_after_{};
  std::string refusal_;  // Of the last frame that made no sense.
  std::string trouble_;
};

}  // namespace freezeframe::devices
