// What is said of the classes that a dataset's `read_classes` have kept out of a read.
#pragma once

#include "frontend/notices.h"

namespace freezeframe {

// `options` are as `Reader::with_read_classes` gave them.
std::vector<std::string> classes_left_out(const Reader& reader, const ReadOptions& options);

// A sentence for people, or empty.
std::string find_class_notice(const Reader& reader, const ReadOptions& options, Caller caller);

}  // namespace freezeframe
