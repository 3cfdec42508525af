// Structured logs: one JSON object for each line of standard error.
#pragma once

#include <initializer_list>
#include <string>

namespace freezeframe {

enum class Level { info, warning, error };

using LogFields = std::initializer_list<std::pair<std::string_view, std::string>>;

// Until this is called nothing is logged, so a program that embeds a client stays quiet. Lines are
// written by a thread of their own: if standard error blocks, the oldest are dropped.
void start_logging();

// `event` is a fixed name, such as "connection_refused". Past 20 lines of one event in a second,
// the rest are only counted. Any thread may call it.
void log_event(Level level, std::string_view event, LogFields fields = {});

}  // namespace freezeframe
