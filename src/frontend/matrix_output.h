// Reads a matrix and writes it out: the column `time`, and then the matrix's own.
#pragma once

#include "frontend/answer_output.h"

namespace freezeframe {

// Gives the number of rows.
Result<std::size_t> write_matrix(const AnswerOutput& output, Instant from, Instant to, double rate);

}  // namespace freezeframe
